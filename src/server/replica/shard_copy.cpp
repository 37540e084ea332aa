#include "server/replica/shard_copy.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/check.hpp"
#include "protocol/released_copy.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;

constexpr int kTombstonesPerSlice = 16;
constexpr std::size_t kUsualLogBytes = std::size_t{64} << 10;
constexpr std::int64_t kLargestFootprint =
    protocol::footprint(protocol::kMaxKeyBytes, protocol::kMaxValueBytes);
/// Copies take memory in whole chunks, and so a little more than they are counted for.
constexpr std::int64_t kLeastRoomForCopies = 1 << 20;

/// The first epoch whose writes the server's copy is meant to hold. Empty if it holds no copy.
std::optional<protocol::Epoch> span_start(const protocol::Shard& shard, protocol::ServerId self) {
  const protocol::Member* member = shard.find_member(self);
  const protocol::OustedCopy* ousted = shard.find_ousted(self);
  if (member != nullptr && ousted != nullptr) return std::min(member->since, ousted->since);
  if (member != nullptr) return member->since;
  if (ousted != nullptr) return ousted->since;
  return std::nullopt;
}

/// No copy is left that a member could pull from, so nothing can bring back an erased object.
bool is_lost_for_good(const protocol::Shard& shard) {
  return shard.lost && shard.ousted.empty() &&
         std::ranges::all_of(shard.members, [](const auto& member) { return member.source == 0; });
}

}  // namespace

ShardCopy::ShardCopy(Store& store, std::atomic<std::int64_t>& refused_bytes, protocol::HeapId heap,
                     protocol::ShardIndex index, HashRange range)
    : store_(store),
      all_refused_bytes_(refused_bytes),
      heap_(heap),
      index_(index),
      range_(range),
      tail_(store.metadata()),
      saved_tombstones_(store.metadata()),
      dropped_through_(&store.metadata()),
      kept_by_fills_(&store.metadata()),
      held_writes_(&store.metadata()) {}

std::int64_t ShardCopy::adopt(Lane& lane, const protocol::Shard& shard, RecordEpochs record,
                              protocol::ServerId self) {
  const std::lock_guard hold(lock_);
  const protocol::Epoch previous = record.previous;
  const std::optional<protocol::Epoch> start = span_start(shard, self);
  // A span that starts after the last record seen here is a new one. The old data may have been
  // dropped in a record that never arrived, and could bring back objects erased since.
  Applied applied;
  const protocol::Epoch earliest = earliest_held(shard, self);
  const bool is_emptied = std::exchange(earliest_held_, earliest) < earliest &&
                          standing_ != Standing::kCurrent && shard.has_earliest_writes();
  if (is_emptied) member_.reset();
  if (!start || *start > previous || is_emptied) {
    applied.growth_bytes = -static_cast<std::int64_t>(discard_all(lane));
    end_doubt();
  }
  // A released copy that has been erased must not come back as an empty one.
  const protocol::OustedCopy* own = shard.find_ousted(self);
  const bool stays_erased = own != nullptr && may_be_erased(*own);
  if (stays_erased && !tables_) end_doubt();
  if (start && !tables_ && !stays_erased && record.may_be_lost) standing_ = Standing::kMissing;
  const bool is_missing = standing_ == Standing::kMissing;
  if (start && !tables_ && !stays_erased && !is_missing)
    tables_ = std::make_unique<TableMap>(store_.metadata());
  if (record.may_be_old && tables_) standing_ = Standing::kRestored;
  if (record.may_be_old && shard.epoch != epochs_.shard) owners_word_ = {};
  follow_set_aside(lane, shard, self, applied);
  follow_recall(shard, record.owner_epoch, self);

  const protocol::Member* found = is_missing ? nullptr : shard.find_member(self);
  const auto member = found != nullptr ? std::optional(*found) : std::nullopt;
  if (member != member_) {
    begin_generation();
    date_of_pages_ = {};
    pages_clean_through_ = {};
    if (member_ && member_->source != 0) had_other_source_ = true;
  }
  // In records that never arrived, it may have been out of the shard while writes were saved.
  const bool stayed = member_ && member && member->since <= previous;
  for (protocol::Epoch* since : {&idle_since_, &unwritten_since_}) {
    if (shard.epoch != epochs_.shard && (*since == 0 || !stayed)) *since = shard.epoch;
  }
  if (!stayed) {
    // A fill that the record never credited has added nothing to its spans.
    const bool was_complete = extent_.since == 0 && earliest == 0;
    newest_in_own_spans_ = std::max(newest_in_own_spans_, was_complete ? newest_ : newest_sent_);
    newest_sent_ = {};
  }
  member_ = member;
  if (member && !stayed) {
    earlier_word_in_ = std::max(earlier_word_in_, std::exchange(extent_.first_word_in, 0));
    extent_.beginnings = 0;
  }
  if (tables_ && standing_ == Standing::kCurrent) follow_span(shard, self, member && !stayed);
  if (!member || record.owner_epoch != epochs_.owner) note_refusal({}, 0);
  // A new owner rewrites the tail before it raises the watermark.
  if (record.owner_epoch != epochs_.owner) usual_log_bytes_ = kUsualLogBytes + (2 * tail_.bytes());
  if (record.owner_epoch != epochs_.owner) set_has_owner(false);
  if (shard.epoch != epochs_.shard) seen_by_all_.number = 0;
  epochs_ = {.owner = record.owner_epoch, .shard = shard.epoch};
  settled_ = member && (shard.settled() || is_lost_for_good(shard));
  may_have_stale_copy_ = shard.may_have_stale_copy();
  may_be_idle_ = member && !settled_;
  lost_ = shard.lost;
  can_save_ = shard.members.size() > 1 && !shard.lost;
  choked_ = false;
  held_.store(tables_.get(), std::memory_order_release);
  serves_ = !shard.lost && std::ranges::count(readable_members(shard), self) > 0;
  publish_readable();
  if (readable() == nullptr || !stayed) end_snapshots(lane);
  offer_upkeep();
  if (log_ && tables_) {
    log_->adopted({record.epoch, previous, record.owner_epoch, shard},
                  rollback_ != Rollback::kNone);
  }
  return applied.growth_bytes;
}

void ShardCopy::publish_readable() {
  const bool serves = serves_ && standing_ == Standing::kCurrent;
  readable_.store(serves ? tables_.get() : nullptr, std::memory_order_release);
}

std::int64_t ShardCopy::erase(Lane& lane) {
  const std::lock_guard hold(lock_);
  end_doubt();
  return -static_cast<std::int64_t>(discard_all(lane));
}

std::uint64_t ShardCopy::discard_all(Lane& lane) {
  if (!tables_) return 0;
  if (log_) log_->ended();
  end_snapshots(lane);
  readable_ = nullptr;
  held_ = nullptr;
  TableMap::discard_all(lane, std::move(tables_));
  begin_generation();
  largest_table_bytes_ = 0;
  saved_ = newest_ = whole_through_ = newest_at_sweep_ = pages_clean_through_ = {};
  extent_ = {};
  had_other_source_ = false;
  earlier_word_in_ = word_wanted_in_ = 0;
  free_all_kept(lane);
  tail_.clear();
  saved_tombstones_.clear();
  dropped_through_.clear();
  sweeps_.clear();
  return bytes_.exchange(0);
}

std::optional<protocol::ContainerId> ShardCopy::first_container_from(
    protocol::ContainerId container) {
  const std::lock_guard hold(lock_);
  auto first = tables_ ? tables_->first_from(container) : std::nullopt;
  for (const DroppedTable& dropped : dropped_tables_) {
    if (dropped.container < container) continue;
    first = std::min(first.value_or(dropped.container), dropped.container);
  }
  return first;
}

ShardCopy::Progress ShardCopy::progress() {
  const std::lock_guard hold(lock_);
  return {saved_,
          newest_,
          generation_,
          epochs_.shard,
          std::max(earlier_word_in_, extent_.first_word_in),
          save_date(),
          extent_.first_owner_in_view(),
          filled_since_};
}

protocol::Epoch ShardCopy::idle_since() {
  if (!may_be_idle_) return 0;
  const std::lock_guard hold(lock_);
  return member_ && !settled_ && standing_ == Standing::kCurrent ? idle_since_ : 0;
}

DataStatus ShardCopy::check(Epochs epochs) const {
  if (epochs.owner != epochs_.owner) return DataStatus::kFenced;
  if (epochs.shard > epochs_.shard) return DataStatus::kBehind;
  if (epochs.shard < epochs_.shard) return DataStatus::kStale;
  return member_ ? DataStatus::kOk : DataStatus::kNotServed;
}

bool ShardCopy::would_skip_unsaved(protocol::Epoch owner, protocol::Version saved,
                                   std::span<const ContainerWrite> writes) const {
  if (writes.empty()) return false;
  // A fill can bring a later owner's writes just before its record comes.
  if (newest_.owner_epoch > owner) return true;
  return saved < saved_ && writes.front().write.version <= saved_ &&
         writes.back().write.version > saved;
}

Applied ShardCopy::write(Lane& lane, Epochs epochs, protocol::Version saved,
                         std::span<const ContainerWrite> writes, const Room& room,
                         std::uint64_t run_start, bool is_holding) {
  const std::lock_guard hold(lock_);
  if (const DataStatus status = check(epochs); status != DataStatus::kOk) return {status};
  if (standing_ != Standing::kCurrent) [[unlikely]] {
    owners_word_ = std::max(owners_word_, saved);
    return {DataStatus::kNotServed};
  }
  // An owner heeds no answer to a frame that a later one has overtaken. Otherwise this copy is at
  // odds with it, and is reported like any that stays behind.
  if (would_skip_unsaved(epochs.owner, saved, writes)) [[unlikely]]
    return {DataStatus::kBehind};
  if (snapshots_) [[unlikely]] {
    if (snapshots_->is_frozen()) return {DataStatus::kNotServed};
    snapshots_->prefetch(writes);
  }
  if (extent_.first_word_in < word_wanted_in_) [[unlikely]]
    renew_first_word(saved);
  extent_.note_watermark(saved, epochs.shard);
  if (extent_.first_writer() == 0 && saved.owner_epoch != 0) [[unlikely]]
    note_word_before_writes();
  if (!writes.empty()) {
    extent_.note_sent(epochs.owner, epochs.shard);
    idle_since_ = unwritten_since_ = 0;
    newest_sent_ = std::max(newest_sent_, writes.back().write.version);
  }
  const protocol::Version saved_before = saved_;
  bool has_tail_to_trim = set_watermark(lane, saved) && trim_tail_locked(lane);
  // With little room, what is refused depends on the logs' lengths.
  while (has_tail_to_trim && !(room.for_long_logs && room.for_tombstones)) {
    has_tail_to_trim = trim_tail_locked(lane);
  }
  set_has_owner(true);
  const bool has_room = room.for_any && !(log_ && log_->is_backlogged());
  // Only a watermark shortens the tail. It can wait for the run after those that all have seen.
  protocol::Version passed = std::max<protocol::Version>(saved_, {epochs.owner, 0});
  if (can_save_) passed = std::max(passed, seen_by_all_);
  const std::size_t tail_bytes = run_start <= passed.number + 1 ? 0 : tail_.bytes();
  const bool has_long_logs =
      !room.for_long_logs && tail_bytes + saved_tombstones_.bytes() > usual_log_bytes_;
  const bool keeps_many_tombstones = !settled_ && saved_tombstones_.bytes() > kUsualLogBytes;
  // A new owner must be able to level the shard, or the heap could not be opened.
  const bool closed_to_erasures =
      keeps_many_tombstones && !room.for_tombstones && saved_.owner_epoch == epochs_.owner;
  std::size_t merged_count = 0;
  Merging merging{room.undo_bytes};
  Applied& applied = merging.applied;
  applied.has_tail_to_trim = has_tail_to_trim;
  for (const ContainerWrite& change : writes) {
    // A late repeat could bring back an object whose tombstone has been forgotten.
    if (change.write.version <= saved_) {
      FARHEAP_CHECK(change.write.version <= saved);
      continue;
    }
    if (is_holding) {
      hold_write(change);
      continue;
    }
    // What is held leaves the tail only once it is saved.
    const bool is_awaited = !held_writes_.empty() && change.write.version <= *held_writes_.rbegin();
    const bool closed = !has_room || (has_long_logs && !is_awaited);
    const bool fits = std::cmp_less_equal(change.write.footprint(), room.growth_bytes);
    const std::int64_t unmet = fits ? 0 : unmet_growth(change, room);
    if (unmet != 0 || change.write.version == refused_) note_refusal(change.write.version, unmet);
    if (closed || unmet != 0 || (closed_to_erasures && change.write.erased)) {
      if (lost_ && keeps_many_tombstones) choked_ = true;
      applied.status = DataStatus::kNoSpace;
      break;
    }
    if (merging.undo_bytes < kLargestFootprint && must_hold(change, merging)) {
      hold_write(change);
      is_holding = true;
      continue;
    }
    merge(lane, change, merging);
    ++merged_count;
    if (change.container == protocol::kDropsContainer && !sweeps_.empty()) {
      applied.status = DataStatus::kNoSpace;
      break;
    }
  }
  if (is_holding && applied.status == DataStatus::kOk) applied.status = DataStatus::kHeld;
  if (applied.status == DataStatus::kOk && !writes.empty()) {
    extent_.note_writes(writes.front().write.version, writes.back().write.version);
  }
  tail_.free_if_empty();
  if (log_) log_run(saved_before, room.undo_bytes, writes, merged_count, is_holding);
  return applied;
}

bool ShardCopy::is_backlogged() {
  const std::lock_guard hold(lock_);
  return log_ && log_->has_much_unsynced();
}

bool ShardCopy::has_as_new(const ContainerWrite& change) {
  const std::lock_guard hold(lock_);
  const Object* own = tables_ ? find_rival(change) : nullptr;
  return own != nullptr && own->version() >= change.write.version;
}

Applied ShardCopy::fill(Lane& lane, std::uint64_t generation, protocol::Version saved,
                        std::span<const ContainerWrite> writes, const Room& room) {
  const std::lock_guard hold(lock_);
  if (generation != generation_ || filled_since_) return {DataStatus::kStale};
  if (standing_ == Standing::kCurrent && member_ && !member_->complete())
    extent_.note_page(saved, member_->since, date_of_pages_);
  // A source that has restarted may send again what it no longer knows to be erased for good.
  pages_clean_through_ = std::min(pages_clean_through_, saved);
  raise_watermark(lane, saved);
  Merging merging{.undo_bytes = room.undo_bytes, .is_fill = !room.is_seen_by_all};
  Applied& applied = merging.applied;
  std::size_t merged_count = 0;
  for (const ContainerWrite& change : writes) {
    if (!room.for_any || unmet_growth(change, room, merging.is_fill) != 0) break;
    merge(lane, change, merging);
    ++merged_count;
  }
  const Cause cause = merging.is_fill ? Cause::kFill : Cause::kOwner;
  if (log_) log_->merged({cause, saved_, room.undo_bytes}, writes.first(merged_count));
  if (merged_count < writes.size()) return {DataStatus::kNoSpace, applied.growth_bytes};
  if (!sweeps_.empty()) applied.status = DataStatus::kBehind;
  return applied;
}

void ShardCopy::end_page(std::uint64_t generation, protocol::Version saved) {
  const std::lock_guard hold(lock_);
  if (generation != generation_ || other_pages_awaited_ > 0) return;
  pages_clean_through_ = saved;
  offer_upkeep();
}

std::shared_ptr<void> ShardCopy::await_other_page() {
  ++other_pages_awaited_;
  return {this, [](ShardCopy* copy) { --copy->other_pages_awaited_; }};
}

Applied ShardCopy::mend(Lane& lane, protocol::Epoch owner_epoch, protocol::Version as_of,
                        ContainerWrite sound) {
  const std::lock_guard hold(lock_);
  if (owner_epoch != epochs_.owner) return {DataStatus::kFenced};
  if (readable() == nullptr) return {DataStatus::kNotServed};
  Table* table = tables_->find(sound.container);
  if (table != nullptr)
    table->restore_key(lane, sound.write.hash, sound.write.key, sound.write.version);
  const Object* stored =
      table != nullptr ? table->find(sound.write.hash, sound.write.key) : nullptr;
  if (stored == nullptr || is_sound(sound.write.hash, *stored)) return {};
  if (stored->version().owner_epoch == owner_epoch && stored->version() > as_of) return {};
  // An erasure that the other copy has forgotten has no version. It is no newer than the watermark.
  if (sound.write.erased) sound.write.version = std::max(sound.write.version, saved_);
  Merging merging{.force = true};
  merge_alone(lane, sound, merging);
  offer_upkeep();
  return merging.applied;
}

DataStatus ShardCopy::read_tail(Lane& lane, Epochs epochs, std::optional<std::uint64_t>& cursor,
                                TakeVersion take) {
  const std::lock_guard hold(lock_);
  if (const DataStatus status = check(epochs); status != DataStatus::kOk) return status;
  if (standing_ != Standing::kCurrent) return DataStatus::kNotServed;
  idle_since_ = 0;
  cursor = tail_.read_from(cursor.value_or(0), [&](const KeyLog::Entry& entry) {
    Table* table = tables_->find(entry.container);
    if (table == nullptr || entry.version <= saved_) return true;
    const std::uint64_t hash = table->hash_of(entry.key);
    table->restore_key(lane, hash, entry.key, entry.version);
    // An object that was written again has a later entry of its own.
    const Object* object = table->find(hash, entry.key);
    if (object == nullptr) return true;
    // A filling member's object may be older than a saved one.
    const bool is_held = object->version() < entry.version && readable() != nullptr &&
                         held_writes_.contains(entry.version);
    return (object->version() != entry.version && !is_held) ||
           take(entry.container, *object, entry.version);
  });
  return DataStatus::kOk;
}

ShardCopy::Upkeep ShardCopy::keep_up(Lane& lane) {
  const std::lock_guard hold(lock_);
  Applied applied;
  sweeps_.empty() ? forget_some(lane, applied) : sweep_some(lane, applied);
  in_upkeep_ = needs_upkeep();
  return {in_upkeep_, static_cast<std::uint64_t>(-applied.growth_bytes)};
}

bool ShardCopy::may_forget_beside_a_fill() const {
  return member_ && !may_have_stale_copy_ &&
         (member_->complete() || saved_tombstones_.front().version <= pages_clean_through_);
}

void ShardCopy::forget_some(Lane& lane, Applied& applied) {
  prefetch_tombstones();
  for (int i = 0; i < kTombstonesPerSlice && may_forget(); ++i) {
    const KeyLog::Entry entry = saved_tombstones_.front();
    if (Table* table = tables_->find(entry.container)) {
      const std::uint64_t hash = table->hash_of(entry.key);
      table->forget(lane, hash, entry.key, entry.version);
      const auto drop = protocol::ContainerDrop::of(entry.container, entry.key);
      if (drop && table->find(hash, entry.key) == nullptr) forget_drop(*drop);
      if (table->empty()) lane.discard(take_table(lane, entry.container, applied));
    }
    // A rollback would bring such a table back.
    for (const DroppedTable& dropped : dropped_tables_) {
      if (dropped.container == entry.container && dropped.table)
        dropped.table->forget(lane, dropped.table->hash_of(entry.key), entry.key, entry.version);
    }
    saved_tombstones_.pop();
  }
  saved_tombstones_.free_if_empty();
}

void ShardCopy::prefetch_tombstones() const {
  absl::InlinedVector<Lookup, kTombstonesPerSlice> next;
  saved_tombstones_.read_from(0, [&](const KeyLog::Entry& entry) {
    next.push_back(
        {tables_->find(entry.container), hash_of(entry.container, entry.key), kCacheLineBytes});
    return next.size() < kTombstonesPerSlice;
  });
  look_up({next.data(), next.size()}, LookupFor::kReplacing);
}

Table& ShardCopy::table_for(Lane& lane, protocol::ContainerId container, Applied& applied) {
  if (Table* table = tables_->find(container)) {
    if (table->footprint() > largest_table_bytes_) {
      largest_table_bytes_ = table->footprint() + (table->footprint() / 4);
      largest_table_.store(table, std::memory_order_relaxed);
    }
    return *table;
  }
  const std::uint64_t seed = protocol::container_seed(heap_, container);
  return add_table(lane, container, Table::make(store_, seed, range_), applied);
}

Table& ShardCopy::add_table(Lane& lane, protocol::ContainerId container,
                            std::unique_ptr<Table> table, Applied& applied) {
  const std::uint64_t before = tables_->footprint();
  Table& added = tables_->add(lane, container, std::move(table));
  if (largest_table_bytes_ == 0) largest_table_ = &added;
  count_growth(static_cast<std::int64_t>(tables_->footprint() + added.footprint() - before),
               applied);
  return added;
}

std::unique_ptr<Table> ShardCopy::take_table(Lane& lane, protocol::ContainerId container,
                                             Applied& applied) {
  const std::uint64_t before = tables_->footprint();
  std::unique_ptr<Table> table = tables_->take(lane, container);
  if (largest_table_ == table.get()) largest_table_bytes_ = 0;
  count_growth(static_cast<std::int64_t>(tables_->footprint() - before - table->footprint()),
               applied);
  return table;
}

// An erase is free, even if its tombstone needs a table, or a full server could not be emptied.
std::int64_t ShardCopy::unmet_growth(const ContainerWrite& change, const Room& room, bool is_fill) {
  const Write& write = change.write;
  auto growth =
      static_cast<std::int64_t>(protocol::footprint(write.key.size(), write.value.size()));
  if (growth <= room.growth_bytes || write.erased) return 0;
  if (was_dropped(change) && find_drop_of(change) == nullptr) return 0;
  if (const Object* old = find_rival(change)) {
    const bool keeps_both = is_fill && write.version != old->version() &&
                            std::max(write.version, old->version()) > saved_ &&
                            !kept_by_fills_.contains(write.version);
    if (!keeps_both && write.version <= old->version()) return 0;
    if (!keeps_both) growth -= static_cast<std::int64_t>(old->footprint());
    const std::int64_t memory = growth + (old->spilled() && !keeps_both ? old->value_bytes() : 0);
    if (memory > std::max<std::int64_t>(room.memory_bytes, 0)) return memory;
  }
  return growth > std::max<std::int64_t>(room.growth_bytes, 0) ? growth : 0;
}

const Object* ShardCopy::find_rival(const ContainerWrite& change) {
  const Table* table = tables_->find(change.container);
  if (was_dropped(change)) {
    const DroppedTable* dropped = find_drop_of(change);
    table = dropped != nullptr ? dropped->table.get() : nullptr;
  }
  return table != nullptr ? table->find(change.write.hash, change.write.key) : nullptr;
}

void ShardCopy::note_refusal(protocol::Version version, std::int64_t bytes) {
  refused_ = version;
  if (bytes != refused_bytes_) all_refused_bytes_ += bytes - std::exchange(refused_bytes_, bytes);
}

void ShardCopy::note_owner_gone() {
  const std::lock_guard hold(lock_);
  set_has_owner(false);
  note_refusal({}, 0);
}

std::int64_t ShardCopy::bytes_kept_for_owner() {
  const std::lock_guard hold(lock_);
  return has_owner_ ? kept_bytes_ : 0;
}

void ShardCopy::count_growth(std::int64_t bytes, Applied& applied) {
  FARHEAP_CHECK(static_cast<std::int64_t>(this->bytes()) + bytes >= 0);
  applied.growth_bytes += bytes;
  bytes_.store(this->bytes() + bytes, std::memory_order_relaxed);
}

[[gnu::always_inline]] inline void ShardCopy::keep_copy(const ContainerWrite& change, Object& old,
                                                        std::size_t value_bytes, Merging& merging) {
  const Write& write = change.write;
  newest_ = std::max(newest_, write.version);
  const auto kept = static_cast<std::int64_t>(protocol::footprint(write.key.size(), value_bytes));
  merging.keep(kept);
  count_kept(kept);
  tail_.push_copy({write.version, change.container, false, write.key, &old}, value_bytes);
}

void ShardCopy::merge(Lane& lane, const ContainerWrite& change, Merging& merging) {
  const Write& write = change.write;
  Applied& applied = merging.applied;
  if (!dropped_through_.empty() && was_dropped(change))
    return keep_dropped_write(lane, change, merging);
  if (const auto drop = protocol::ContainerDrop::of(change.container, write.key)) {
    merging.writer.reset();
    apply_drop(lane, *drop, write, merging);
  }
  if (!merging.writer || merging.container != change.container) {
    merging.writer.reset();
    merging.writer.emplace(table_for(lane, change.container, applied));
    merging.container = change.container;
  }
  if (snapshots_) [[unlikely]]
    snapshots_->before_write(lane, change.container, *tables_->find(change.container), write);
  // An old value moves to the tail, so that its slot is used again while it is in the cache.
  const bool may_copy =
      !merging.is_fill && merging.undo_bytes >= kLeastRoomForCopies && write.version > saved_;
  const auto keep = [&](Object& old) { keep_copy(change, old, write.value.size(), merging); };
  if (may_copy && tail_.takes_copy(write.key.size(), write.value.size()) &&
      merging.writer->overwrite(write, keep)) {
    return;
  }
  const Table::Change made = merging.writer->merge(lane, write, merging.force);
  count_growth(made.footprint_bytes, applied);
  const std::optional<std::uint32_t> old_bytes = made.old_value_bytes;
  if (!may_copy || !old_bytes || !tail_.takes_copy(write.key.size(), *old_bytes))
    return follow_change(lane, change, made, merging);
  lane.retire_overwritten(made.old);
  keep_copy(change, *made.old, *old_bytes, merging);
}

void ShardCopy::follow_change(Lane& lane, const ContainerWrite& change, const Table::Change& made,
                              Merging& merging) {
  const Write& write = change.write;
  if (made.outcome == Table::Outcome::kTooManyCollisions) {
    merging.applied.status = DataStatus::kBadRequest;
  }
  if (made.outcome == Table::Outcome::kSuperseded &&
      made.old->version() > std::max(saved_, write.version)) {
    keep_late_write(lane, change, made.old->version(), merging);
  }
  if (made.outcome != Table::Outcome::kApplied) return;
  newest_ = std::max(newest_, write.version);
  KeyLog::Entry entry{write.version, change.container, write.erased, write.key};
  if (made.old != nullptr) {
    if (write.version > saved_) {
      // Keeping what was erased takes no more memory than before.
      entry.replaced = write.erased && !merging.is_fill
                           ? made.old
                           : keep_replaced(lane, write.hash, *made.old, merging);
      count_kept(*entry.replaced, 1);
    } else {
      made.old->retire(lane, made.old_value_bytes.has_value());
    }
  }
  if (write.version > saved_) {
    tail_.push(entry);
  } else if (write.erased) {
    saved_tombstones_.push(entry);
  }
}

void ShardCopy::offer_upkeep() {
  if (in_upkeep_ || !needs_upkeep()) return;
  in_upkeep_ = true;
  upkeep_due_ = true;
}

}  // namespace farheap::server
