// Gives the kernel the spare memory that the store has done without for a few seconds. A store has
// one, and one thread calls it.
#pragma once

#include <algorithm>

#include "base/clock.hpp"
#include "server/store/page_pool.hpp"

namespace farheap::server {

/// How much spare memory a growing store wants ready.
inline std::uint64_t ahead_bytes(const PagePool& pool) {
  return std::min(pool.taken_bytes() / 32, std::uint64_t{32} << 20);
}

class Trimmer {
 public:
  /// The store never shrinks below `kept_bytes`.
  Trimmer(PagePool& pool, std::uint64_t kept_bytes) : pool_(pool), kept_bytes_(kept_bytes) {}

  /// Does a few microseconds of work, and returns whether there was any. Lanes may then have more.
  bool step(Instant now) {
    if (now >= next_check_) {
      next_check_ = now + kIdleFor;
      idle_bytes_ = pool_.take_idle_bytes();
    }
    if (blocks_to_vacate_ == 0) {
      if (is_waiting()) return pool_.release_some();
      // Until a round's blocks are empty, the spare pages that will take their slots still count.
      blocks_to_vacate_ = std::min(excess_bytes() / kHugePageBytes, kBlocksPerRound);
      idle_bytes_ -= blocks_to_vacate_ * kHugePageBytes;
      return blocks_to_vacate_ != 0;
    }
    --blocks_to_vacate_;
    pool_.start_vacating_block();
    return true;
  }
  /// Whether lanes are still emptying blocks for it.
  bool is_waiting() const { return pool_.vacating_count() != 0; }

 private:
  static constexpr Duration kIdleFor = std::chrono::seconds(2);
  static constexpr std::uint64_t kBlocksPerRound = 16;

  std::uint64_t excess_bytes() const {
    if (idle_bytes_ == 0) return 0;
    const std::uint64_t taken = pool_.taken_bytes();
    const std::uint64_t kept = std::max(taken + ahead_bytes(pool_) + kHugePageBytes, kept_bytes_);
    return std::max(taken + std::min(idle_bytes_, pool_.spare_bytes()), kept) - kept;
  }

  PagePool& pool_;
  const std::uint64_t kept_bytes_;
  Instant next_check_;
  std::uint64_t idle_bytes_ = 0;
  std::uint64_t blocks_to_vacate_ = 0;
};

}  // namespace farheap::server
