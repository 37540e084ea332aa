// One thread's way into the store: its allocator, and its part in deciding when memory is free.
//
// Readers take no lock. A thread may keep pointers into the store from `enter()` until its next
// `quiesce()` or `leave()`, and whatever is retired is freed only when every lane has passed one.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <memory_resource>
#include <utility>
#include <vector>

#include "server/store/arena.hpp"
#include "server/store/lane_flash.hpp"
#include "server/store/memory_budget.hpp"
#include "server/store/object.hpp"

namespace farheap::server {

class Store;
class Table;

class Lane {
 public:
  explicit Lane(Store& store);
  ~Lane();
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;

  void enter();
  void quiesce();
  /// Called before sleeping, so that the sleeper holds nothing back.
  void leave();

  Slot* allocate(std::size_t bytes) { return arena_.allocate(bytes); }
  std::pmr::memory_resource& metadata();
  void retire(Slot* slot);
  /// For a slot that is in the cache, and so suits the next overwrite.
  void retire_overwritten(Slot* slot) { open_.overwritten.push_back(slot); }
  /// Destroys `unreachable` once no reader can still hold it.
  void retire(std::shared_ptr<void> unreachable) { open_.others.push_back(std::move(unreachable)); }
  /// Frees the table's objects over the coming calls to `tidy()`. No new reader may find it.
  void discard(std::unique_ptr<Table> table);

  /// Null if the server has none.
  LaneFlash* flash() const { return flash_.get(); }
  /// The object itself, or for a stub one with its value, which lasts until the lane quiesces. That
  /// is corrupt if the value cannot be read. Null while it is on its way, or the whole drive is
  /// failing: look the key up again.
  const Object* load(const Object& object, Access access) {
    return flash_ && object.spilled() ? load_stub(object, access) : &object;
  }
  /// Starts what that would wait for. False if too much is under way.
  bool prefetch(const Object& object, Access access);
  RecordReader::Result read_record(const Object& stub, Access access);
  void retire_record(const Object& stub);
  /// Whether a reader should be sent to the other copy.
  bool is_flash_stalled() const {
    return flash_ && (flash_->reader.is_stalled() || flash_->space.is_failing());
  }

  /// Does a few microseconds of compaction and freeing. Returns whether there was any to do.
  /// `between` is called after each move, with no lock held.
  bool tidy(absl::FunctionRef<void()> between = [] {});
  /// Whether something retired still waits for another lane.
  bool awaits_others() const { return !waiting_.empty(); }
  std::uint64_t spare_bytes() const { return arena_.spare_bytes(); }
  std::uint64_t moved_bytes() const { return moved_bytes_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::uint64_t kAway = UINT64_MAX;

  struct Retired {
    std::uint64_t epoch = 0;
    std::vector<Slot*> slots;
    std::vector<Slot*> overwritten;
    std::vector<std::shared_ptr<void>> others;
    std::vector<std::unique_ptr<Table>> tables;
    std::vector<std::pair<FlashSpace::Place, std::uint32_t>> records;  // Each with a slot.
    MemoryBudget::Charge charge;  // For these lists, if many wait.

    bool empty() const {
      return slots.empty() && overwritten.empty() && others.empty() && tables.empty();
    }
  };

  std::uint64_t oldest_epoch_in_use() const;
  void reclaim(Retired& retired);
  bool compact(absl::FunctionRef<void()> between);
  bool free_discarded();
  const Object* load_stub(const Object& stub, Access access);
  void free_loaded();

  Store& store_;
  std::unique_ptr<LaneFlash> flash_;
  std::vector<Slot*> loaded_;  // No other lane has seen them.
  std::size_t loaded_bytes_ = 0;
  Arena arena_;
  Retired open_;
  std::deque<Retired> waiting_;
  std::deque<std::unique_ptr<Table>> discarded_;
  std::atomic<std::uint64_t> moved_bytes_{0};
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> epoch_{kAway};
};

}  // namespace farheap::server
