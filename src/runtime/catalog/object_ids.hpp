// Chooses new objects' IDs, and so their shards, so that one request can bring several. Small
// objects that a thread makes in a row mostly share a shard. One that points to an older object
// mostly lies in that one's. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "farheap/function_ref.hpp"
#include "protocol/following.hpp"
#include "runtime/catalog/id_runs.hpp"
#include "runtime/catalog/near_ids.hpp"
#include "runtime/formats/making_order.hpp"

namespace farheap::runtime {

class ObjectIds {
 public:
  /// An owner's first objects get plain IDs. Otherwise a small heap would lie in a few shards.
  static constexpr std::uint64_t kScatteredObjects = 4 * MakingOrder::kPageIds;

  struct Object {
    std::size_t value_bytes;
    /// The object that the program wants it near, or zero.
    std::uint64_t near;
    protocol::ValuePointers pointers;
  };
  struct Next {
    std::uint64_t id;
    /// What the thread will probably get after it.
    std::uint64_t following;
  };
  /// As for `IdRuns`.
  using TakeRun = FunctionRef<std::uint64_t()>;

  /// `seed` is that of the objects' container.
  ObjectIds(std::uint64_t seed, std::uint32_t shard_count)
      : order_(MakingOrder::by_shard(seed)), near_(NearOrder(seed, shard_count)) {}

  Next next(std::uint32_t thread, const Object& object, TakeRun take_run);
  /// The first unused position of the run that this one is in, if a thread is still drawing on it.
  std::uint64_t first_unused_near(std::uint64_t position) const {
    return std::min(plain_.first_unused_near(position), by_shard_.first_unused_near(position));
  }

 private:
  std::optional<std::uint64_t> next_near(std::uint32_t thread, const Object& object,
                                         TakeRun take_run);
  bool has_just_made(std::uint32_t thread, std::uint64_t id) const;
  bool try_scatter() {
    return scattered_ < kScatteredObjects && scattered_.fetch_add(1) < kScatteredObjects;
  }

  const MakingOrder order_;
  IdRuns plain_;
  IdRuns by_shard_;
  NearIds near_;
  std::atomic<std::uint64_t> scattered_{0};
};

}  // namespace farheap::runtime
