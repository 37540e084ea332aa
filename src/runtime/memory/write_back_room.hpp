// How much all of a runtime's heaps together may have queued for the pool.
//
// Each kind of saver has a share that the others cannot take. So when the pool is slow, a barrier
// still ends under constant eviction, and eviction goes on during a barrier.
//
// The shares are sized for a pool that answers promptly. While one does not, eviction and a barrier
// that is due *borrow* from the budget's free room, and repay it as their copies are saved.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <span>

#include "base/spin_lock.hpp"
#include "runtime/memory/arena.hpp"
#include "runtime/memory/pressure.hpp"
#include "runtime/memory/store.hpp"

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

  /// Counts the large ones among these entries while they are copied, which takes long enough for
  /// other savers to ask for room.
  class Copying {
   public:
    static constexpr std::size_t kLargeBytes = std::size_t{256} << 10;
    static std::int64_t large_bytes(std::span<const Resident> entries);

    Copying(WriteBackRoom& room, Saver saver, std::span<const Resident> entries);
    Copying(const Copying&) = delete;
    Copying& operator=(const Copying&) = delete;
    ~Copying();

   private:
    WriteBackRoom& room_;
    Bytes bytes_{};
    bool is_large_ = false;
  };

  /// Takes the allowance from the arena's budget. `free_bytes` is what ordinary allocations may
  /// take.
  explicit WriteBackRoom(Arena& arena, std::function<std::int64_t()> free_bytes = [] { return 0; });

  /// Sizes the allowance for the arena's present limit.
  void follow_limit();
  std::size_t allowance_bytes() const { return static_cast<std::size_t>(allowance_bytes_.load()); }
  bool is_empty() const { return total_.load(std::memory_order_relaxed) <= 0; }
  bool admits(Saver saver) const {
    return had_room_[static_cast<std::size_t>(saver)].load(std::memory_order_relaxed) ||
           has_room(static_cast<std::size_t>(saver));
  }
  /// Eviction need not ask.
  void borrow_if_full(Saver saver) {
    if (!admits(saver)) [[unlikely]]
      borrow(static_cast<std::size_t>(saver));
  }
  /// Disks answer late, so a barrier may also borrow some of the room that is kept for their
  /// stalls.
  void note_stall_room(std::size_t bytes) {
    publish(stall_room_bytes_, static_cast<std::int64_t>(bytes));
  }
  bool is_copying_large() const { return copying_.load(std::memory_order_relaxed) != 0; }
  /// Evictors hold it from asking for room for a large copy until they have made it.
  SpinLock& large_eviction_turn() { return large_eviction_turn_; }
  /// A barrier fills its share whenever it runs, so that is left out.
  Pressure pressure() const;

  /// While any barrier is behind its schedule, barriers have the largest share.
  void count_late_barriers(int change) {
    late_barriers_ += change;
    publish_room();
  }

  /// Whatever exceeds the allowance, such as a large object, is taken from the budget.
  void take(const Bytes& bytes);
  void give_back(const Bytes& bytes);

 private:
  std::int64_t share_bytes(std::size_t saver) const;
  std::int64_t used_sixteenths(Saver saver) const;
  bool has_room(std::size_t saver) const;
  void publish_room();
  std::int64_t most_loan_bytes(std::size_t saver) const;
  void borrow(std::size_t saver);
  void repay(std::size_t saver);
  void count(const Bytes& bytes, int sign);
  std::int64_t due_bytes() const;
  void settle_charge();

  Arena& arena_;
  const std::function<std::int64_t()> free_bytes_;
  std::atomic<std::int64_t> allowance_bytes_{0};
  /// As of the last count, so that a saver need not read the line that every count writes.
  std::array<std::atomic<bool>, kSavers> had_room_{};
  std::array<std::atomic<std::int64_t>, kSavers> borrowed_{};
  std::atomic<std::int64_t> stall_room_bytes_{0};
  /// What the arena has been told of: the allowance, the loans, and what is queued beyond them.
  std::atomic<std::int64_t> charged_bytes_{0};
  SpinLock charging_;
  alignas(kCacheLineBytes) std::atomic<std::int64_t> total_{0};
  std::array<std::atomic<std::int64_t>, kSavers> queued_{};
  std::atomic<int> late_barriers_{0};
  std::atomic<int> copying_{0};
  SpinLock large_eviction_turn_;
};

}  // namespace farheap::runtime
