// How much all of a runtime's heaps together may have queued for the pool.
//
// Each kind of saver has a share that the others cannot take. So when the pool is slow, a barrier
// still ends under constant eviction, and eviction goes on during a barrier.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "runtime/memory/arena.hpp"
#include "runtime/memory/pressure.hpp"

namespace farheap::runtime {

enum class Saver : std::uint8_t {
  kEviction,
  kBarrier,
  kCaller,  // `make`, `evict`, and others that copy an object out at once.
};
inline constexpr std::size_t kSavers = 3;

class WriteBackRoom {
 public:
  /// Indexed by `Saver`.
  using Bytes = std::array<std::int64_t, kSavers>;

  /// Takes the allowance from the arena's budget.
  explicit WriteBackRoom(Arena& arena);

  std::size_t allowance_bytes() const { return static_cast<std::size_t>(allowance_bytes_); }
  bool is_empty() const { return total_.load(std::memory_order_relaxed) <= 0; }
  bool admits(Saver saver) const;
  /// A barrier fills its share whenever it runs, so that is left out.
  Pressure pressure() const;

  /// While any barrier is behind its schedule, barriers have the largest share.
  void count_late_barriers(int change) { late_barriers_ += change; }

  /// Whatever exceeds the allowance, such as a large object, is taken from the budget.
  void take(const Bytes& bytes) { count(bytes, 1); }
  void give_back(const Bytes& bytes) { count(bytes, -1); }

 private:
  std::int64_t used_sixteenths(Saver saver) const;
  void count(const Bytes& bytes, int sign);

  Arena& arena_;
  const std::int64_t allowance_bytes_;
  alignas(kCacheLineBytes) std::atomic<std::int64_t> total_{0};
  std::array<std::atomic<std::int64_t>, kSavers> queued_{};
  std::atomic<int> late_barriers_{0};
};

}  // namespace farheap::runtime
