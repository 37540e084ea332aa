// Hands out IDs that lie in a chosen shard, so that one server can follow a chain of pointers.
//
// Each shard goes up through the same pages of IDs, taking those that hash to it, and may run only
// one page ahead of the rest. So objects that are made in a row still have close IDs.
//
// No shard gets much more than a third over its share of any kind of value, however many of them
// point to one object. Kinds are counted apart, since a rare one may be the largest or live the
// longest. Thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "protocol/following.hpp"
#include "runtime/formats/near_order.hpp"

namespace farheap::runtime {

class NearIds {
 public:
  explicit NearIds(NearOrder order) : order_(order) {}

  /// Nothing if the shard of `other` has had its share. `take_run` is as for `IdRuns`.
  std::optional<std::uint64_t> next(std::uint32_t thread, std::uint64_t other,
                                    protocol::ValueKind kind,
                                    FunctionRef<std::uint64_t()> take_run);

 private:
  struct Given {
    std::uint64_t total = 0;
    std::vector<std::uint64_t> by_band;
  };
  struct alignas(kCacheLineBytes) Lane {
    SpinLock lock;
    /// The first ID of the present page, and the end of its run.
    std::uint64_t page = 0;
    std::uint64_t end = 0;
    std::uint64_t given_in_page = 0;
    /// For each band, the ID after its last.
    std::vector<std::uint64_t> cursors;
    std::map<protocol::ValueKind, Given> kinds;
  };

  const NearOrder order_;
  std::array<Lane, 16> lanes_;
};

}  // namespace farheap::runtime
