#include "containers/tree/leaf_finder.hpp"

#include <algorithm>

#include "base/units.hpp"
#include "containers/common/deadlines.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::containers {
namespace {

constexpr std::size_t kOrphanRoomStepBytes = 64 * kKiB;

}  // namespace

std::optional<NodeId> LeafFinder::find_orphan(TreePlace place, NodeId lost_node) {
  auto lock = lock_with_deadline(space_, mutex_);
  const std::uint64_t losses = unwrap(space_).heap().lost_shards().losses();
  if (losses != losses_ || !searched_.contains(lost_node)) {
    // A scan saves the map first, which a caller with a write guard cannot wait for.
    if (runtime::Caller::current().write_pins() != 0) {
      throw UsageError(
          "an ordered map has lost an inner node, and cannot search for what lay below it while "
          "the caller holds a write guard; make the call without one");
    }
    list_orphans();
    searched_.insert(lost_node);
    losses_ = losses;
  }
  const auto after = std::ranges::partition_point(orphans_, [&](const Orphan& orphan) {
    using enum TreePlace::Kind;
    if (!orphan.low || place.kind == kLast) return true;
    if (place.kind == kJustBelow) return shape_.is_less(*orphan.low, place.key);
    return place.kind == kAt && !shape_.is_less(place.key, *orphan.low);
  });
  if (after == orphans_.begin()) return std::nullopt;
  const NodeId id = std::prev(after)->id;
  lock.unlock();
  const ReadPin leaf = space_.read(bytes_of(id));
  return node_covering(leaf.bytes(), shape_, place, 0) ? std::optional(id) : std::nullopt;
}

void LeafFinder::list_orphans() {
  searched_.clear();
  orphans_ = {};
  room_.clear();
  std::set<NodeId> searched;
  std::size_t bytes = 0;
  const auto next = [](ObjectScan& scan) {
    try {
      return scan.next();
    } catch (const DataLost&) {
      return false;  // It has given all that is sound.
    }
  };
  for (ObjectScan scan = space_.scan(); next(scan);) {
    if (scan.key().size() != sizeof(NodeId)) continue;
    const Node node(scan.value(), shape_);
    if (node.level() != 0) continue;
    const std::optional<std::string_view> low = node.low();
    const Descent descent = descend_until_lost(low ? TreePlace::at(*low) : TreePlace{}, 0,
                                               look_in(space_), [](NodeId) { return true; });
    if (!descent.loss) continue;
    bytes += (2 * sizeof(Orphan)) + low.value_or("").size();
    while ((room_.size() + 1) * kOrphanRoomStepBytes <= bytes) {
      room_.push_back(space_.reserve_local(kOrphanRoomStepBytes));
    }
    searched.insert(descent.lost_node);
    orphans_.push_back({std::optional<std::string>(low), Stored<NodeId>::load(scan.key())});
  }
  std::ranges::sort(orphans_, [this](const Orphan& a, const Orphan& b) {
    return b.low && (!a.low || shape_.is_less(*a.low, *b.low));
  });
  searched_ = std::move(searched);
}

}  // namespace farheap::containers
