// One shard of a write-behind CLOCK cache. Callers hold `lock` around every call.
//
// A miss pins an empty slot before it fetches, and only the first reply fills it. A slot leaves
// only when it is unpinned and both servers have its value. So no reply can be stale.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "job/memcached/value_pool.hpp"

namespace farheap::bench {

class alignas(64) ClockCache {
 public:
  using SlotId = std::uint32_t;
  struct Slot {
    std::span<char> bytes() const { return {value, size}; }

    std::uint64_t key = 0;
    char* value = nullptr;
    std::uint32_t size = 0;
    std::uint16_t pins = 0;
    bool referenced : 1 = false;
    bool dirty : 1 = false;
    bool queued : 1 = false;   ///< For the writer, which holds a pin until it is saved.
    bool leaving : 1 = false;  ///< Passed by the hand, and counted as gone.
  };

  ClockCache(ValuePool& pool, std::size_t budget_bytes);

  /// Finds or makes the key's slot, and pins it.
  SlotId pin(std::uint64_t key);
  void unpin(SlotId id);
  Slot& operator[](SlotId id) { return slots_[id]; }
  /// Does nothing if the slot has a value already. Makes room.
  void fill(SlotId id, std::string_view value);
  /// Whether misses must wait for the writer.
  bool overfull() const { return used_bytes_ > budget_bytes_ + (budget_bytes_ / 16); }

  /// For the writer: gives it each queued value, and later hears that they are all saved.
  void queue_all_dirty();
  void take_queued(FunctionRef<void(std::uint64_t key, std::string_view value)> write);
  void finish_writes();

  std::size_t value_bytes() const;

  SpinLock lock;

 private:
  /// With its slot, its index entry and rounding.
  static std::size_t cost_bytes(std::size_t size) { return size + 64; }
  void make_room();
  void queue(SlotId id);
  void drop(SlotId id);

  ValuePool& pool_;
  absl::flat_hash_map<std::uint64_t, SlotId> index_;
  std::vector<Slot> slots_;
  std::vector<SlotId> unused_;
  std::vector<SlotId> queued_;
  std::vector<SlotId> writing_;
  SlotId hand_ = 0;
  std::size_t budget_bytes_;
  std::size_t used_bytes_ = 0;
  std::size_t leaving_bytes_ = 0;
};

}  // namespace farheap::bench
