// How a shard's copy takes back writes that were never saved.
//
// A copy that is ousted while its owner crashes may hold writes that no member has. The next owner
// reads past them, so they must go before the copy can be a source again. Until a write is saved,
// the copy therefore keeps what it replaced: an object or its copy in the write's tail entry, and a
// dropped table in `dropped_tables_`. A fill waits for room to keep them. An owner's overwrite that
// has no such room is held (protocol/seen_note.hpp), and then leaves a stand-in. Where a drop comes
// after a newer write, it has no way back past it. That costs nothing, since an owner writes to a
// container again only once its drop is saved.
#include <algorithm>
#include <mutex>
#include <string>
#include <tuple>
#include <utility>

#include "protocol/checksum.hpp"
#include "protocol/released_copy.hpp"
#include "server/replica/shard_copy.hpp"

namespace farheap::server {
namespace {

/// A stand-in would be hardly smaller.
constexpr std::size_t kAlwaysKeptValueBytes = 16;

Object* make_stand_in(Lane& lane, std::uint64_t hash, std::string_view key,
                      protocol::Version version) {
  return Object::make(
      lane, 0, {.hash = hash, .key = key, .version = version, .checksum = stand_in_checksum(hash)});
}

}  // namespace

Write write_again(std::uint64_t hash, std::string_view key, const Object& kept,
                  std::string& scratch) {
  if (const Object::Header is = kept.header(); is.spilled) {
    return {.hash = hash,
            .key = key,
            .value = unread_value(is.value_bytes),
            .version = is.version,
            .stub = &kept};
  }
  return {.hash = hash,
          .key = key,
          .value = kept.value(scratch),
          .version = kept.version(),
          .checksum = kept.checksum(),
          .erased = kept.erased()};
}

std::uint32_t stand_in_checksum(std::uint64_t hash) { return ~protocol::object_checksum(hash, {}); }

bool ShardCopy::may_keep(std::size_t key_bytes, std::size_t value_bytes, Merging& merging) {
  const auto bytes = static_cast<std::int64_t>(protocol::footprint(key_bytes, value_bytes));
  if (bytes > merging.undo_bytes) return merging.is_fill || value_bytes <= kAlwaysKeptValueBytes;
  merging.keep(bytes);
  return true;
}

bool ShardCopy::must_hold(const ContainerWrite& change, const Merging& merging) {
  const Write& write = change.write;
  const Object* rival = find_rival(change);
  if (rival == nullptr || rival->version() == write.version) return false;
  const bool is_late = rival->version() > write.version;
  const std::size_t value_bytes =
      is_late || write.erased ? write.value.size() : rival->value_bytes();
  Merging trial{merging.undo_bytes};
  return !may_keep(write.key.size(), value_bytes, trial) &&
         std::max(write.version, rival->version()) > seen_by_all_;
}

void ShardCopy::hold_write(const ContainerWrite& change) {
  if (held_writes_.insert(change.write.version).second)
    tail_.push({change.write.version, change.container, false, change.write.key});
}

protocol::DataStatus ShardCopy::fill_held(std::uint64_t generation, const ContainerWrite& held) {
  const std::lock_guard hold(lock_);
  if (generation != generation_) return protocol::DataStatus::kStale;
  if (held.write.version > saved_) hold_write(held);
  if (log_) log_->held({&held, 1});
  return protocol::DataStatus::kOk;
}

void ShardCopy::read_held(std::optional<std::uint64_t>& cursor, TakeKept take) {
  const std::lock_guard hold(lock_);
  if (held_writes_.empty()) return cursor.reset();
  cursor = tail_.read_from(cursor.value_or(0), [&](const KeyLog::Entry& entry) {
    return !held_writes_.contains(entry.version) || take(entry);
  });
}

void ShardCopy::note_seen(Epochs epochs, std::uint64_t number) {
  const std::lock_guard hold(lock_);
  seen_by_all_ = std::max<protocol::Version>(
      seen_by_all_, {epochs.owner, epochs.shard == epochs_.shard ? number : 0});
  if (log_) log_->seen({epochs.owner, epochs.shard, number});
}

// It then lasts until the heap is opened, and a repair must have room for it.
void ShardCopy::set_has_owner(bool has_owner) {
  if (std::exchange(has_owner_, has_owner) == has_owner) return;
  store_.count_as_discarded(has_owner ? -kept_bytes_ : kept_bytes_);
}

Object* ShardCopy::keep_replaced(Lane& lane, std::uint64_t hash, Object& old, Merging& merging) {
  if (merging.is_fill && is_sound(hash, old)) kept_by_fills_.insert(old.version());
  if (may_keep(old.key().size(), old.value_bytes(), merging)) return &old;
  Object* stand_in = make_stand_in(lane, hash, old.key(), old.version());
  old.retire(lane);
  return stand_in;
}

void ShardCopy::keep_late_write(Lane& lane, const ContainerWrite& change, protocol::Version winner,
                                Merging& merging) {
  const Write& write = change.write;
  if (kept_by_fills_.contains(write.version)) return;
  if (merging.is_fill && is_sound(write)) kept_by_fills_.insert(write.version);
  Object* kept = may_keep(write.key.size(), write.value.size(), merging)
                     ? Object::make(lane, 0, write)
                     : make_stand_in(lane, write.hash, write.key, write.version);
  count_kept(*kept, 1);
  tail_.push({winner, change.container, false, write.key, kept});
}

Applied ShardCopy::fill_kept(Lane& lane, std::uint64_t generation, const ContainerWrite& older,
                             const Room& room) {
  const std::lock_guard hold(lock_);
  if (generation != generation_) return {protocol::DataStatus::kStale};
  const Object* newer = find_rival(older);
  if (newer == nullptr || newer->version() <= std::max(saved_, older.write.version)) return {};
  if (!room.for_any || unmet_growth(older, room, true) != 0)
    return {protocol::DataStatus::kNoSpace};
  if (log_) log_->kept(older);
  Merging merging{.is_fill = true};
  keep_late_write(lane, older, newer->version(), merging);
  return {};
}

ShardCopy::DroppedTable* ShardCopy::find_drop_of(const ContainerWrite& change) {
  const protocol::Version version = change.write.version;
  const auto found = std::ranges::find_if(dropped_tables_, [&](const DroppedTable& dropped) {
    return dropped.container == change.container && version > dropped.earlier_through &&
           version < dropped.version;
  });
  return found != dropped_tables_.end() ? &*found : nullptr;
}

Table& ShardCopy::table_of(DroppedTable& dropped) {
  if (!dropped.table)
    dropped.table = Table::make(store_, protocol::container_seed(heap_, dropped.container), range_);
  return *dropped.table;
}

void ShardCopy::keep_dropped_write(Lane& lane, const ContainerWrite& change, Merging& merging) {
  DroppedTable* dropped = find_drop_of(change);
  if (dropped == nullptr) return;
  if (snapshots_) {
    snapshots_->before_write(lane, change.container, table_of(*dropped), change.write,
                             dropped->version);
  }
  const Table::Change made = Table::Writer(table_of(*dropped)).merge(lane, change.write, false);
  store_.count_as_discarded(made.footprint_bytes);
  follow_change(lane, change, made, merging);
}

ShardCopy::UnsavedDrop ShardCopy::find_unsaved_drop(protocol::ContainerId container) {
  const std::lock_guard hold(lock_);
  for (const DroppedTable& dropped : dropped_tables_) {
    if (dropped.container != container || !dropped.table) continue;
    return {dropped.table.get(), dropped.version, dropped.key};
  }
  return {};
}

// Keeping a table takes no more memory. It delays only the reuse of its credit.
std::unique_ptr<Table> ShardCopy::keep_table(Lane& lane, protocol::ContainerId container,
                                             Applied& applied) {
  std::unique_ptr<Table> table = take_table(lane, container, applied);
  store_.count_as_discarded(static_cast<std::int64_t>(table->footprint()));
  return table;
}

std::unique_ptr<Table> ShardCopy::reclaim_table(DroppedTable& dropped) {
  if (dropped.table)
    store_.count_as_discarded(-static_cast<std::int64_t>(dropped.table->footprint()));
  return std::move(dropped.table);
}

void ShardCopy::free_dropped_tables(Lane& lane, protocol::Version through) {
  std::erase_if(dropped_tables_, [&](DroppedTable& dropped) {
    if (dropped.version > through) return false;
    std::unique_ptr<Table> table = reclaim_table(dropped);
    if (table && snapshots_)
      table = snapshots_->offer_dropped(dropped.container, dropped.version, std::move(table));
    if (table) lane.discard(std::move(table));
    return true;
  });
}

void ShardCopy::free_all_kept(Lane& lane) {
  tail_.read_from(0, [&](const KeyLog::Entry& entry) {
    if (entry.replaced == nullptr) return true;
    count_kept(*entry.replaced, -1);
    if (!entry.is_copy) entry.replaced->retire(lane);
    return true;
  });
  free_dropped_tables(lane, {UINT64_MAX, UINT64_MAX});
  kept_by_fills_.clear();
  held_writes_.clear();
  no_undo_through_ = pulled_unsaved_through_ = {};
  restored_stand_ins_ = false;
}

bool ShardCopy::can_pass_on_undo(bool with_drops) const {
  // A pull gets just one table for each container.
  const auto is_left_out = [this](const DroppedTable& dropped) {
    return tables_->find(dropped.container) != nullptr ||
           (dropped.table && std::ranges::count_if(dropped_tables_, [&](const DroppedTable& other) {
                               return other.container == dropped.container && other.table;
                             }) > 1);
  };
  return tables_ && std::max(no_undo_through_, pulled_unsaved_through_) <= saved_ &&
         (!with_drops || std::ranges::none_of(dropped_tables_, is_left_out));
}

bool ShardCopy::read_kept(std::optional<std::uint64_t>& cursor, TakeKept take) {
  const std::lock_guard hold(lock_);
  if (!can_pass_on_undo(true)) return false;
  cursor = tail_.read_from(cursor.value_or(0), [&](const KeyLog::Entry& entry) {
    if (entry.replaced == nullptr || entry.version <= saved_) return true;
    // A rollback leaves its entries behind, with versions that it has taken back.
    const Object* current = find_rival({entry.container,
                                        {.hash = hash_of(entry.container, entry.key),
                                         .key = entry.key,
                                         .version = entry.version}});
    return current == nullptr || current->version() <= entry.replaced->version() || take(entry);
  });
  return true;
}

void ShardCopy::read_replaced(const Names& names, std::size_t most_bytes,
                              absl::FunctionRef<void(const Replaced&)> take,
                              absl::FunctionRef<void()> serve_reads) {
  constexpr std::size_t kEntriesPerStep = 128;
  const std::lock_guard hold(lock_);
  if (!can_pass_on_undo(names.contains(protocol::kDropsContainer))) return;
  Replaced found;
  std::size_t bytes = 0;
  bool corrupt = false;
  std::size_t entries = 0;
  tail_.read_from(0, [&](const KeyLog::Entry& entry) {
    // Reads take no lock.
    if (++entries % kEntriesPerStep == 0) serve_reads();
    if (entry.replaced == nullptr || entry.version <= saved_) return true;
    const auto keys = names.find(entry.container);
    if (keys == names.end()) return true;
    const auto newest = keys->second.find(entry.key);
    if (newest == keys->second.end() || entry.replaced->version() >= newest->second) return true;
    corrupt = corrupt || entry.replaced->key() != entry.key ||
              is_stand_in(hash_of(entry.container, entry.key), *entry.replaced);
    found.emplace_back(entry.container, entry.replaced);
    bytes += protocol::footprint(entry.key.size(), 0);
    return bytes <= most_bytes;
  });
  if (!corrupt && bytes <= most_bytes) take(found);
}

void ShardCopy::note_pulled_without_undo(protocol::Version through) {
  const std::lock_guard hold(lock_);
  pulled_unsaved_through_ = std::max(pulled_unsaved_through_, through);
  if (log_) log_->pulled_without_undo(through);
}

// A server that has given up its disk rolls back in memory alone, and the record then moves on.
std::optional<protocol::Version> ShardCopy::find_missed_rollback(const protocol::Shard& shard,
                                                                 protocol::ServerId self) {
  std::optional<protocol::Version> cutoff;
  bool has_served_since = shard.find_member(self) != nullptr;
  for (const protocol::OustedCopy& copy : shard.ousted) {
    if (copy.server != self) continue;
    cutoff = std::max(cutoff, copy.cutoff);
    has_served_since = has_served_since || copy.phase != protocol::CopyPhase::kRolledBack;
  }
  const bool is_news = std::exchange(last_cutoff_, cutoff) != cutoff;
  return is_news && !has_served_since && standing_ == Standing::kRestored ? cutoff : std::nullopt;
}

void ShardCopy::follow_set_aside(Lane& lane, const protocol::Shard& shard, protocol::ServerId self,
                                 Applied& applied) {
  // What a fill brought counts only once the copy is credited with it.
  const auto extends_span = [&](protocol::Epoch since, protocol::Epoch until) {
    return member_ && since < member_->since && until > member_->since;
  };
  const protocol::Member* member = shard.find_member(self);
  bool credited = member != nullptr && extends_span(member->since, UINT64_MAX);
  std::optional<protocol::Version> cutoff;
  for (const protocol::OustedCopy& copy : shard.ousted) {
    if (copy.server != self) continue;
    credited = credited || extends_span(copy.since, copy.until);
    // A recalled copy takes nothing back, and its report shows that it still exists.
    if (copy.phase == protocol::CopyPhase::kRollingBack || is_recalled(copy))
      cutoff = std::max(copy.cutoff.value_or(protocol::Version{UINT64_MAX, UINT64_MAX}), saved_);
  }
  if (const auto missed = find_missed_rollback(shard, self)) cutoff = std::max(*missed, saved_);
  if (credited) no_undo_through_ = std::max(no_undo_through_, pulled_unsaved_through_);

  if (!cutoff || !tables_ || no_undo_through_ > *cutoff) {
    restored_stand_ins_ = false;
    rollback_ = Rollback::kNone;
    return;
  }
  restore_tables(lane, *cutoff, applied);
  restore_objects(lane, *cutoff, applied);
  rollback_ = restored_stand_ins_ ? Rollback::kWithStandIns : Rollback::kWhole;
}

void ShardCopy::restore_tables(Lane& lane, protocol::Version cutoff, Applied& applied) {
  std::ranges::sort(dropped_tables_, {}, &DroppedTable::version);
  for (; !dropped_tables_.empty() && dropped_tables_.back().version > cutoff;
       dropped_tables_.pop_back()) {
    DroppedTable& dropped = dropped_tables_.back();
    if (tables_->find(dropped.container) != nullptr) {
      lane.discard(take_table(lane, dropped.container, applied));
    }
    if (auto table = reclaim_table(dropped); table && table->empty()) {
      lane.discard(std::move(table));
    } else if (table) {
      add_table(lane, dropped.container, std::move(table), applied);
    }
    dropped_through_[dropped.container] = dropped.earlier_through;
    forget_drop({dropped.container});
  }
}

void ShardCopy::restore_objects(Lane& lane, protocol::Version cutoff, Applied& applied) {
  // A kept object's own key may have become corrupt.
  std::vector<std::tuple<protocol::ContainerId, std::string, const Object*>> earlier;
  tail_.read_from(0, [&](const KeyLog::Entry& entry) {
    if (entry.version <= cutoff) return true;
    if (entry.replaced != nullptr && entry.replaced->version() <= cutoff) {
      earlier.emplace_back(entry.container, entry.key, entry.replaced);
    }
    Table* table = tables_->find(entry.container);
    if (table == nullptr) return true;
    const std::uint64_t hash = table->hash_of(entry.key);
    table->restore_key(lane, hash, entry.key, entry.version);
    const Object* object = table->find(hash, entry.key);
    if (object == nullptr || object->version() <= cutoff) return true;
    count_growth(-static_cast<std::int64_t>(object->footprint()), applied);
    table->remove(lane, hash, entry.key);
    if (table->empty()) lane.discard(take_table(lane, entry.container, applied));
    return true;
  });

  // The newest of a key's earlier versions wins, in whatever order they come.
  Merging merging;
  std::string scratch;
  for (const auto& [container, key, object] : earlier) {
    merge(lane, {container, write_again(hash_of(container, key), key, *object, scratch)}, merging);
  }
  applied.growth_bytes += merging.applied.growth_bytes;
  merging.writer.reset();
  for (const auto& [container, key, object] : earlier) {
    const Table* table = tables_->find(container);
    if (table == nullptr || object->value_bytes() > 0) continue;
    const std::uint64_t hash = table->hash_of(key);
    const Object* restored = table->find(hash, key);
    if (restored != nullptr && is_stand_in(hash, *restored)) restored_stand_ins_ = true;
  }
}

}  // namespace farheap::server
