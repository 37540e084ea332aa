// Hands out IDs that lie in a chosen shard, so that one server can follow a chain of pointers.
//
// Each shard goes up through the same pages of IDs, taking those that hash to it, and may run only
// one page ahead of the rest. So no shard gets more than a third over its share, however many
// objects point to one, and objects that are made in a row still have close IDs. Thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::runtime {

class NearIds {
 public:
  /// `seed` is that of the objects' container.
  NearIds(std::uint64_t seed, std::uint32_t shard_count);

  /// Nothing if the shard of `other` has had its share. `take_run` is as for `IdRuns`.
  std::optional<std::uint64_t> next(std::uint32_t thread, std::uint64_t other,
                                    FunctionRef<std::uint64_t()> take_run);

 private:
  struct alignas(kCacheLineBytes) Lane {
    SpinLock lock;
    /// The first ID of the present page, and the end of its run.
    std::uint64_t page = 0;
    std::uint64_t end = 0;
    std::uint64_t given_in_page = 0;
    /// For each band, the ID after its last.
    std::vector<std::uint64_t> cursors;
  };

  std::uint32_t band_of(std::uint64_t id) const;

  const std::uint64_t seed_;
  /// A band is a shard, unless there are very many.
  const std::uint32_t bands_;
  const std::uint64_t page_ids_;
  std::array<Lane, 16> lanes_;
};

}  // namespace farheap::runtime
