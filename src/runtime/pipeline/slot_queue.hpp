// A queue from one thread to another. Each slot says whether it is new, so the two share no cursor.
//
// Each side keeps its own position, which counts from zero. It keeps it elsewhere, because a
// processor that streams through the slots takes the lines that follow them too. The writer must
// know by other means that a slot has been read.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"

namespace farheap::runtime {

/// An item is a label of 63 bits, and a body.
template <class Body, std::size_t kSize>
class alignas(kCacheLineBytes) SlotQueue {
 public:
  static constexpr std::size_t kSlots = kSize;

  void expect_to_write(std::uint64_t position) const { prefetch_for_write(&at(position)); }
  void write(std::uint64_t position, std::uint64_t label, const Body& body) {
    Slot& slot = slots_[position % kSlots];
    slot.body = body;
    slot.word.store((label * 2) + lap_bit(position), std::memory_order_release);
  }

  void expect_to_read(std::uint64_t position) const {
    for (std::size_t ahead = 0; ahead <= kSlotsAhead; ahead += kCacheLineBytes / sizeof(Slot))
      prefetch_for_read(&at(position + ahead));
  }
  /// Calls `take(position, label, body)` for each new item, and returns the position after them.
  [[gnu::always_inline]] std::uint64_t read(std::uint64_t position, auto take) const {
    for (;; ++position) {
      const Slot& slot = at(position);
      const std::uint64_t word = slot.word.load(std::memory_order_acquire);
      if (word % 2 != lap_bit(position)) return position;
      prefetch_for_read(&at(position + kSlotsAhead));
      take(position, word / 2, slot.body);
    }
  }

 private:
  struct Slot {
    std::atomic<std::uint64_t> word{0};
    Body body{};
  };
  static_assert(kCacheLineBytes % sizeof(Slot) == 0);
  static constexpr std::size_t kSlotsAhead = 8;

  static std::uint64_t lap_bit(std::uint64_t position) { return ~position / kSlots % 2; }
  const Slot& at(std::uint64_t position) const { return slots_[position % kSlots]; }

  std::array<Slot, kSlots> slots_;
};

}  // namespace farheap::runtime
