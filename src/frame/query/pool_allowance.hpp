// The room in the pool that one query may take, for its result and all that it spills. Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "farheap/errors.hpp"

namespace farheap::frame {

/// The pool may have room, so the query can be run again with a higher limit.
class OverAllowance : public PoolFull {
 public:
  using PoolFull::PoolFull;
};

class PoolAllowance {
 public:
  /// As `QueryOptions::pool_bytes`.
  explicit PoolAllowance(std::uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  /// Before an object is stored. Throws `OverAllowance` if it would pass the limit.
  void charge(std::size_t object_bytes);
  /// A join is the one query that can outgrow what it reads without bound. With no limit set, this
  /// throws `OverAllowance` once it has done so.
  void check_growth(std::uint64_t joined_rows, std::uint64_t side_rows) const;

 private:
  const std::uint64_t limit_bytes_;
  std::atomic<std::uint64_t> charged_bytes_{0};
};

}  // namespace farheap::frame
