// What every allocation in the store starts with.
//
// A slot names its kind and its table, so that compaction can find the one link that points to it.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"

namespace farheap::server {

using TableId = std::uint32_t;

inline constexpr std::size_t kSlotAlignment = 16;
inline constexpr std::size_t kPageBytes = std::size_t{64} << 10;
/// Slots up to this size come in fine steps. Larger ones are powers of two, and hold pieces.
inline constexpr std::size_t kMaxSharedSlotBytes = 2048;

enum class SlotKind : std::uint8_t { kFree, kObject, kPiece, kLeaf };

class Slot {
 public:
  static constexpr int kOwnerBits = 30;
  static constexpr std::uint32_t kMaxOwner = (1U << kOwnerBits) - 1;

  /// `owner` is the table, or in a free slot the number of the next free one.
  void label(SlotKind kind, std::uint32_t owner) {
    label_.store((static_cast<std::uint32_t>(kind) << kOwnerBits) | owner,
                 std::memory_order_relaxed);
  }
  SlotKind kind() const {
    return static_cast<SlotKind>(label_.load(std::memory_order_relaxed) >> kOwnerBits);
  }
  std::uint32_t owner() const { return label_.load(std::memory_order_relaxed) & kMaxOwner; }

 private:
  std::atomic<std::uint32_t> label_;
};

inline void prefetch_bytes(const void* start, std::size_t bytes) {
  asm volatile("");  // GCC drops calls to a function that only prefetches.
  for (std::size_t offset = 0; offset < bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + offset);
  }
}

}  // namespace farheap::server
