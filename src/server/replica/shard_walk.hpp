// Walks every container of a shard, in order, or a stretch of just one.
#pragma once

#include "protocol/data_messages.hpp"
#include "server/replica/shard_copy.hpp"
#include "server/replica/walk.hpp"

namespace farheap::server {

class ShardWalk {
 public:
  ShardWalk(Lane& lane, ShardCopy& shard, protocol::ContainerId container, std::uint64_t from_hash)
      : lane_(lane), shard_(shard), container_(container), walk_(lane, from_hash) {}
  ShardWalk(Lane& lane, ShardCopy& shard, const protocol::Pull& pull)
      : ShardWalk(lane, shard, pull.from_container, pull.from_hash) {
    whole_ = true;
  }
  ShardWalk(Lane& lane, ShardCopy& shard, const protocol::PullStretch& pull)
      : lane_(lane),
        shard_(shard),
        container_(pull.from.from_container),
        last_container_(container_),
        walk_(lane, pull.from.from_hash, pull.until_hash) {}

  /// Returns false once everything has been offered.
  template <class Take, class NeedsValue = AlwaysNeedsValue>
  bool step(const TableMap& tables, Take&& take, NeedsValue needs_value = {}) {
    Table* table = tables.find(container_);
    drop_ = table == nullptr && whole_ ? shard_.find_unsaved_drop(container_)
                                       : ShardCopy::UnsavedDrop{};
    table_ = table != nullptr ? table : drop_.table;
    walk_.step(table_, take, needs_value);
    if (!walk_.ended()) return true;
    const auto next =
        container_ == last_container_ ? std::nullopt : shard_.first_container_from(container_ + 1);
    if (!next) return false;
    container_ = *next;
    walk_ = Walk(lane_);
    return true;
  }

  /// For what is being offered.
  HashedObject with_known_key(const HashedObject& found) {
    return found.stray ? shard_.restore_unsaved_key(lane_, *table_, found) : found;
  }
  /// Names it for a mend.
  Damage damage_at(const HashedObject& found) const {
    const HashRange& range = shard_.range();
    return {container_,
            found.stray ? range.cell(range.cell_of(found.hash)) : HashRange{found.hash, found.hash},
            found.object->version()};
  }
  protocol::ContainerId container() const { return container_; }
  /// A repair's pull also gets the objects that an unsaved drop has erased, to take it back with.
  const ShardCopy::UnsavedDrop& drop() const { return drop_; }
  bool is_stretch() const { return !whole_; }
  Lane& lane() const { return lane_; }
  const Walk& within() const { return walk_; }

 private:
  Lane& lane_;
  ShardCopy& shard_;
  protocol::ContainerId container_;
  protocol::ContainerId last_container_ = UINT64_MAX;
  Walk walk_;
  bool whole_ = false;
  ShardCopy::UnsavedDrop drop_;
  Table* table_ = nullptr;  // Within a step.
};

}  // namespace farheap::server
