#include "runtime/catalog/near_ids.hpp"

#include <algorithm>
#include <mutex>

#include "farheap/object_id.hpp"
#include "protocol/object.hpp"
#include "runtime/catalog/id_runs.hpp"
#include "runtime/formats/making_order.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint32_t kMostBands = 256;
constexpr std::uint64_t kIdsOfBandInPage = 16;

}  // namespace

NearIds::NearIds(std::uint64_t seed, std::uint32_t shard_count)
    : seed_(seed),
      bands_(std::min(shard_count, kMostBands)),
      page_ids_(std::max(MakingOrder::kPageIds, bands_ * kIdsOfBandInPage)) {}

inline std::uint32_t NearIds::band_of(std::uint64_t id) const {
  return protocol::shard_of(protocol::key_hash(seed_, ObjectId{0, id}.key()), bands_);
}

[[gnu::flatten]] std::optional<std::uint64_t> NearIds::next(std::uint32_t thread,
                                                            std::uint64_t other,
                                                            FunctionRef<std::uint64_t()> take_run) {
  Lane& lane = lanes_[thread % lanes_.size()];
  std::unique_lock lock(lane.lock);
  if (lane.page + (2 * page_ids_) > lane.end) {
    lock.unlock();  // It may wait for the pool.
    const std::uint64_t first = take_run();
    lock.lock();
    lane.cursors.assign(bands_, first);
    lane.page = first;
    lane.end = first + IdRuns::kRunIds;
    lane.given_in_page = 0;
  }
  const std::uint32_t band = band_of(other);
  const std::uint64_t limit = lane.page + (2 * page_ids_);
  std::uint64_t id = std::max(lane.cursors[band], lane.page);
  while (id < limit && band_of(id) != band) ++id;
  lane.cursors[band] = std::min(id + 1, limit);
  if (id == limit) return std::nullopt;
  // The IDs that are left over let a shard be asked for more often than the others for a while.
  if (++lane.given_in_page == page_ids_ * 3 / 4) {
    lane.page += page_ids_;
    lane.given_in_page = 0;
  }
  return id;
}

}  // namespace farheap::runtime
