#include "runtime/catalog/near_ids.hpp"

#include <algorithm>
#include <mutex>

#include "runtime/catalog/id_runs.hpp"

namespace farheap::runtime {
namespace {

// Enough for the longest chain that a server follows.
constexpr std::uint64_t kIdsBeyondShare = protocol::kMaxFollowedForKey + 1;

}  // namespace

[[gnu::flatten]] std::optional<std::uint64_t> NearIds::next(std::uint32_t thread,
                                                            std::uint64_t other,
                                                            protocol::ValueKind kind,
                                                            FunctionRef<std::uint64_t()> take_run) {
  const std::uint64_t page_ids = order_.page_ids();
  Lane& lane = lanes_[thread % lanes_.size()];
  std::unique_lock lock(lane.lock);
  if (lane.page + (2 * page_ids) > lane.end) {
    lock.unlock();  // It may wait for the pool.
    const std::uint64_t first = take_run();
    lock.lock();
    lane.cursors.assign(order_.bands(), first);
    lane.page = first;
    lane.end = first + IdRuns::kRunIds;
    lane.given_in_page = 0;
  }
  const std::uint32_t band = order_.band_of(other);
  Given& given = lane.kinds[kind];
  given.by_band.resize(order_.bands());
  if (given.by_band[band] >= (given.total * 4 / 3 / order_.bands()) + kIdsBeyondShare)
    return std::nullopt;
  const std::uint64_t limit = lane.page + (2 * page_ids);
  std::uint64_t id = std::max(lane.cursors[band], lane.page);
  while (id < limit && order_.band_of(id) != band) ++id;
  lane.cursors[band] = std::min(id + 1, limit);
  if (id == limit) return std::nullopt;
  ++given.by_band[band];
  ++given.total;
  // The IDs that are left over let a shard be asked for more often than the others for a while.
  if (++lane.given_in_page == page_ids * 3 / 4) {
    lane.page += page_ids;
    lane.given_in_page = 0;
  }
  return id;
}

}  // namespace farheap::runtime
