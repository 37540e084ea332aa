// Chooses new objects' IDs, and so their shards. Small objects that a thread makes in a row mostly
// share one, so that one request can bring them all. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "runtime/catalog/id_runs.hpp"
#include "runtime/formats/making_order.hpp"

namespace farheap::runtime {

class ObjectIds {
 public:
  /// An owner's first objects get plain IDs. Otherwise a small heap would lie in a few shards.
  static constexpr std::uint64_t kScatteredObjects = 4 * MakingOrder::kPageIds;

  struct Next {
    std::uint64_t id;
    /// What the thread will probably get after it.
    std::uint64_t following;
  };

  /// `seed` is that of the objects' container, and `take_run` is as for `IdRuns`.
  Next next(std::uint32_t thread, std::uint64_t seed, std::size_t value_bytes, auto take_run) {
    const bool is_plain = value_bytes > kLargestNeighbourBytes || try_scatter();
    const MakingOrder order = is_plain ? MakingOrder::plain() : MakingOrder::by_shard(seed);
    const std::uint64_t position = (is_plain ? plain_ : by_shard_).next(thread, take_run);
    return {order.id_at(position), order.id_at(position + 1)};
  }
  /// The first unused position of the run that this one is in, if a thread is still drawing on it.
  std::uint64_t first_unused_near(std::uint64_t position) const {
    return std::min(plain_.first_unused_near(position), by_shard_.first_unused_near(position));
  }

 private:
  static_assert(IdRuns::kRunIds % MakingOrder::kPageIds == 0, "a page must have one order");

  bool try_scatter() {
    return scattered_ < kScatteredObjects && scattered_.fetch_add(1) < kScatteredObjects;
  }

  IdRuns plain_;
  IdRuns by_shard_;
  std::atomic<std::uint64_t> scattered_{0};
};

}  // namespace farheap::runtime
