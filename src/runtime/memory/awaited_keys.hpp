// The keys that callers have missed and are waiting for. Eviction leaves such an object alone until
// it has been used, however large it is and however late its caller runs.
//
// Keys share counts, so one may seem to be awaited for as long as another is. Thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"

namespace farheap::runtime {

class AwaitedKeys {
 public:
  using Count = std::atomic<std::uint16_t>;

  /// A caller adds one to it while it waits.
  Count& count_of(std::uint64_t hash, std::uint32_t thread_number) {
    return rows_[thread_number % rows_.size()][hash % kCountsInARow];
  }
  bool contains(std::uint64_t hash) const {
    return std::ranges::any_of(rows_,
                               [&](const Row& row) { return row[hash % kCountsInARow] != 0; });
  }

 private:
  static constexpr std::size_t kCountsInARow = 512;
  using Row = std::array<Count, kCountsInARow>;

  /// Threads have rows of their own, since every miss writes here and eviction seldom reads.
  alignas(kCacheLineBytes) std::array<Row, 16> rows_{};
};

}  // namespace farheap::runtime
