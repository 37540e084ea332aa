// Where threads drop off a link's ordinary reads. It is all that most misses touch of the link.
//
// Threads mostly use different inboxes, and none waits for one that is in use.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/spin_lock.hpp"
#include "client/reader/awake_flag.hpp"
#include "client/reader/read.hpp"

namespace farheap::client {

class Inboxes {
 public:
  static constexpr std::size_t kCount = 8;
  /// While they hold few reads, only so much of their start is used.
  static constexpr std::size_t kFrontBytes = kCount * kCacheLineBytes;

  void expect_drop_off(std::size_t number) const { prefetch_for_write(&fronts_[number % kCount]); }
  /// Returns how many it took, which is none if that inbox is full, in use or closed. It sets
  /// `awake` with the inbox locked.
  std::size_t try_drop_off(std::size_t number, std::span<Read* const> reads, AwakeFlag awake) {
    Front& front = fronts_[number %= kCount];
    if (!front.lock.try_lock()) return 0;
    const std::lock_guard lock(front.lock, std::adopt_lock);
    if (front.closed) return 0;
    awake.set();
    std::size_t count = front.count.load(std::memory_order_relaxed);
    reads = reads.first(std::min(reads.size(), kReadsInAll - count));
    for (Read* read : reads) place(number, count++) = read;
    front.count.store(static_cast<std::uint8_t>(count), std::memory_order_relaxed);
    prefetch_for_write(address_of(number, std::min(count + (kReadsInALine / 2), kReadsInAll - 1)));
    return reads.size();
  }

  bool have_mail() const {
    unsigned count = 0;  // With no early exit, the loads overlap.
    for (const Front& front : fronts_) count += front.count.load(std::memory_order_relaxed);
    return count != 0;
  }
  /// It locks each in turn, so a drop-off is either seen here or sees what the caller did before.
  bool are_surely_empty() {
    return std::ranges::all_of(fronts_, [](Front& front) {
      const std::unique_lock lock(front.lock, std::try_to_lock);
      return lock && front.count.load(std::memory_order_relaxed) == 0;
    });
  }

  /// It passes by any that is in use.
  void drain(std::vector<Read*>& into) {
    for (std::size_t number = 0; number < kCount; ++number) {
      const std::size_t count = fronts_[number].count.load(std::memory_order_relaxed);
      if (count != 0) expect_drop_off(number);
      for (std::size_t i = kReadsInFront; i < count; i += kReadsInALine)
        prefetch_for_read(address_of(number, i));
    }
    for (std::size_t number = 0; number < kCount; ++number) {
      if (fronts_[number].count.load(std::memory_order_relaxed) != 0) drain(number, into);
    }
  }
  void drain(std::size_t number, std::vector<Read*>& into) {
    const std::unique_lock lock(fronts_[number %= kCount].lock, std::try_to_lock);
    if (lock) take(number, into);
  }
  void close(std::vector<Read*>& into) {
    for (std::size_t number = 0; number < kCount; ++number) {
      const std::lock_guard lock(fronts_[number].lock);
      take(number, into);
      fronts_[number].closed = true;
    }
  }

 private:
  static constexpr std::size_t kReadsInALine = kCacheLineBytes / sizeof(void*);
  static constexpr std::size_t kReadsInFront = kReadsInALine - 1;
  static constexpr std::size_t kReadsInAll = kReadsInFront + (3 * kReadsInALine);

  struct alignas(kCacheLineBytes) Front {
    SpinLock lock;
    bool closed = false;
    std::atomic<std::uint8_t> count{0};
    std::array<Read*, kReadsInFront> reads{};
  };

  Read*& place(std::size_t number, std::size_t index) {
    return index < kReadsInFront ? fronts_[number].reads[index]
                                 : backs_[number][index - kReadsInFront];
  }
  const void* address_of(std::size_t number, std::size_t index) {
    return static_cast<const void*>(&place(number, index));
  }
  void take(std::size_t number, std::vector<Read*>& into) {
    const std::size_t count = fronts_[number].count.load(std::memory_order_relaxed);
    into.resize(into.size() + count);
    const std::span taken = std::span(into).last(count);
    for (std::size_t i = 0; i < count; ++i) prefetch_for_read(taken[i] = place(number, i));
    fronts_[number].count.store(0, std::memory_order_relaxed);
  }

  std::array<Front, kCount> fronts_;
  std::array<std::array<Read*, kReadsInAll - kReadsInFront>, kCount> backs_{};
};

}  // namespace farheap::client
