// How a shard's copy empties a container. protocol/container_drop.hpp gives the rules.
//
// Usually the whole table goes at once, and once the drop is saved it is freed in the background.
// If it already has newer objects, as when a repair brings the drop late, it is swept for the older
// ones. Until that ends, the drop is not acknowledged and the repair does not finish, so nobody
// reads what is left. The same goes for a table that a later, unsaved drop has taken.
#include <algorithm>

#include "server/replica/shard_copy.hpp"

namespace farheap::server {

bool ShardCopy::was_dropped(const ContainerWrite& change) const {
  if (dropped_through_.empty()) return false;
  const auto found = dropped_through_.find(change.container);
  return found != dropped_through_.end() && change.write.version <= found->second;
}

void ShardCopy::apply_drop(Lane& lane, const protocol::ContainerDrop& drop, const Write& write,
                           Merging& merging) {
  const protocol::Version version = write.version;
  protocol::Version& through = dropped_through_[drop.container];
  for (DroppedTable& later : dropped_tables_) {
    if (later.container != drop.container || later.version <= version ||
        later.earlier_through >= drop.through) {
      continue;
    }
    const protocol::Version earlier_through = std::exchange(later.earlier_through, drop.through);
    if (version > saved_ && (!later.table || later.table->newest() <= drop.through)) {
      // As if the two had come in order, so that both can be taken back.
      dropped_tables_.push_back({version, drop.container, earlier_through, std::move(later.table),
                                 std::string(write.key)});
      return;
    }
    sweeps_.push_back({drop.container, drop.through});
    no_undo_through_ = std::max(no_undo_through_, version);
    offer_upkeep();
  }
  if (drop.through <= through) return;
  DroppedTable dropped{version, drop.container, std::exchange(through, drop.through)};
  const Table* table = tables_->find(drop.container);
  if (table != nullptr && table->newest() > drop.through) {
    sweeps_.push_back({drop.container, drop.through});
    no_undo_through_ = std::max(no_undo_through_, version);
    offer_upkeep();
  } else if (version > saved_) {
    if (table != nullptr) dropped.table = keep_table(lane, drop.container, merging.applied);
    dropped.key = write.key;
    dropped_tables_.push_back(std::move(dropped));
  } else if (table != nullptr) {
    end_snapshots(lane);
    lane.discard(take_table(lane, drop.container, merging.applied));
  }
}

void ShardCopy::forget_drop(const protocol::ContainerDrop& drop) {
  const auto found = dropped_through_.find(drop.container);
  if (found != dropped_through_.end() && found->second <= drop.through) {
    dropped_through_.erase(found);
  }
}

Table* ShardCopy::find_table(const Sweep& sweep) {
  const DroppedTable* next = nullptr;
  for (const DroppedTable& later : dropped_tables_) {
    if (later.container != sweep.container || later.earlier_through < sweep.through) continue;
    if (next == nullptr || later.version < next->version) next = &later;
  }
  return next != nullptr ? next->table.get() : tables_->find(sweep.container);
}

void ShardCopy::sweep_some(Lane& lane, Applied& applied) {
  Sweep& sweep = sweeps_.back();
  std::optional<std::uint64_t> next;
  if (Table* table = find_table(sweep)) {
    const bool is_in_use = table == tables_->find(sweep.container);
    std::vector<HashedObject> listed;
    next = table->scan(sweep.next_hash, listed);
    for (const auto& [hash, object, stray] : listed) {
      if (object->version() > sweep.through) continue;
      if (snapshots_) snapshots_->before_removal(lane, sweep.container, {hash, object, stray});
      const std::int64_t growth = -static_cast<std::int64_t>(object->footprint());
      is_in_use ? count_growth(growth, applied) : store_.count_as_discarded(growth);
      table->remove(lane, hash, object->key());
    }
    if (is_in_use && table->empty()) lane.discard(take_table(lane, sweep.container, applied));
  }
  sweep.next_hash = next.value_or(0);
  newest_at_sweep_ = newest_;
  if (!next) sweeps_.pop_back();
}

}  // namespace farheap::server
