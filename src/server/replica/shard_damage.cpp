// How a shard's copy takes what a fill has pulled corrupt.
//
// It keeps such an object as it came, so that the key reads as lost and not as absent, until
// another copy gives a sound one, or shows that the write was never saved.
#include <algorithm>
#include <mutex>
#include <string>

#include "base/check.hpp"
#include "protocol/checksum.hpp"
#include "protocol/container_drop.hpp"
#include "server/replica/shard_copy.hpp"

namespace farheap::server {

using protocol::DataStatus;

namespace {

bool replaces(const ContainerWrite& change, protocol::ContainerId container, const Object& object) {
  if (const auto drop = protocol::ContainerDrop::of(change.container, change.write.key))
    return drop->container == container && object.version() <= drop->through;
  return change.write.key == object.key();
}

/// The one place where a worker waits for flash: the log needs the value that a corrupt, unsaved
/// write has replaced, and nobody would ask again. It gives up after about a tenth of a second.
const Object* load_at_once(Lane& lane, const Object& object) {
  constexpr int kMostPolls = 1 << 20;
  for (int polls = 0; polls < kMostPolls; ++polls) {
    if (const Object* loaded = lane.load(object, Access::kAlone)) return loaded;
    lane.flash()->reader.poll();
  }
  return nullptr;
}

}  // namespace

std::vector<HashedObject> ShardCopy::list_objects(protocol::ContainerId container,
                                                  HashRange hashes) const {
  const Table* table = tables_ ? tables_->find(container) : nullptr;
  return table != nullptr ? table->list(hashes) : std::vector<HashedObject>{};
}

HashedObject ShardCopy::restore_unsaved_key(Lane& lane, Table& table, const HashedObject& stray) {
  const std::lock_guard hold(lock_);
  const protocol::Version version = stray.object->version();
  HashedObject restored = stray;
  if (version <= saved_) return restored;
  tail_.read_from(0, [&](const KeyLog::Entry& entry) {
    if (entry.version != version) return true;
    const std::uint64_t hash = table.hash_of(entry.key);
    if (range_.contains(hash) && table.restore_key(lane, hash, entry.key, version))
      restored = {hash, table.find(hash, entry.key)};
    return false;
  });
  return restored;
}

void ShardCopy::keep_dropped_stray(Lane& lane, const ContainerWrite& stray, Applied& applied) {
  DroppedTable* dropped = find_drop_of(stray);
  if (dropped == nullptr) return;
  Table& table = table_of(*dropped);
  const Write& write = stray.write;
  for (const HashedObject& found : table.list(range_.cell(range_.cell_of(write.hash)))) {
    if (found.object->version() == write.version) return;
  }
  const Table::Change made = table.add_stray(lane, write);
  if (made.outcome != Table::Outcome::kApplied) applied.status = DataStatus::kBadRequest;
  store_.count_as_discarded(made.footprint_bytes);
}

std::optional<HashedObject> ShardCopy::find_corrupt(const Damage& damage) const {
  for (const HashedObject& found : list_objects(damage.container, damage.hashes)) {
    if (found.object->version() != damage.version) continue;
    if (found.stray || !is_sound(found.hash, *found.object)) return found;
  }
  return std::nullopt;
}

bool ShardCopy::holds_corrupt(const Damage& damage) {
  const std::lock_guard hold(lock_);
  return find_corrupt(damage).has_value();
}

std::deque<Damage> ShardCopy::find_damage(protocol::ContainerId container, std::uint64_t hash) {
  const std::lock_guard hold(lock_);
  std::deque<Damage> damage;
  if (readable() == nullptr) return damage;
  const HashRange cell = range_.cell(range_.cell_of(hash));
  for (const HashedObject& found : list_objects(container, cell)) {
    if (found.stray || (found.hash == hash && !is_sound(hash, *found.object)))
      damage.push_back(
          {container, found.stray ? cell : HashRange{hash, hash}, found.object->version()});
  }
  return damage;
}

Applied ShardCopy::replace_corrupt(Lane& lane, std::uint64_t generation, const Damage& damage,
                                   const ContainerWrite& sound) {
  const std::lock_guard hold(lock_);
  if (generation != generation_) return {DataStatus::kStale};
  const std::optional<HashedObject> found = find_corrupt(damage);
  if (!found) return {};
  // A stray takes its key back only from nobody.
  const Object* rival =
      found->stray && sound.container == damage.container
          ? tables_->find(damage.container)->find(sound.write.hash, sound.write.key)
          : nullptr;
  const bool is_superseded = rival != nullptr && rival->version() > damage.version;
  Merging merging{.is_fill = true};
  if (rival != nullptr && !is_superseded && damage.version <= saved_)
    merging.applied = remove_object(lane, damage.container, {sound.write.hash, rival});
  // Only a write that is not saved needs what it has replaced.
  if (!is_superseded || rival->version() > saved_) merge_alone(lane, sound, merging);
  merging.writer.reset();
  if (is_superseded)
    merging.applied.growth_bytes += remove_object(lane, damage.container, *found).growth_bytes;
  return merging.applied;
}

// The stray goes last, since until then it hides what it may have replaced.
Applied ShardCopy::remove_stray(Lane& lane, std::uint64_t generation, const Damage& damage,
                                const std::set<protocol::Version>& theirs) {
  const std::lock_guard hold(lock_);
  if (generation != generation_) return {DataStatus::kStale};
  const std::optional<HashedObject> stray = find_corrupt(damage);
  if (!stray || !stray->stray || theirs.contains(damage.version)) return {};
  const auto is_outdated = [&](const HashedObject& found) {
    return !found.object->erased() && found.object->version() < damage.version &&
           !theirs.contains(found.object->version());
  };
  Applied applied;
  std::vector<HashedObject> cell = list_objects(damage.container, damage.hashes);
  for (std::size_t left = cell.size(); left > 0; --left) {
    const auto outdated = std::ranges::find_if(cell, is_outdated);
    if (outdated == cell.end()) break;
    applied.growth_bytes += remove_object(lane, damage.container, *outdated).growth_bytes;
    cell = list_objects(damage.container, damage.hashes);
  }
  FARHEAP_CHECK(std::ranges::none_of(cell, is_outdated));
  applied.growth_bytes += remove_object(lane, damage.container, *stray).growth_bytes;
  return applied;
}

Applied ShardCopy::remove_corrupt(Lane& lane, std::uint64_t generation, const Damage& damage) {
  const std::lock_guard hold(lock_);
  if (generation != generation_) return {DataStatus::kStale};
  const std::optional<HashedObject> found = find_corrupt(damage);
  return found ? remove_object(lane, damage.container, *found) : Applied{};
}

Applied ShardCopy::remove_object(Lane& lane, protocol::ContainerId container,
                                 const HashedObject& found) {
  Applied applied;
  // On the disk, its key may be sound.
  const HashRange cell = range_.cell(range_.cell_of(found.hash));
  if (log_) log_->removed({container, cell.first, cell.last, found.object->version()});
  Table& table = *tables_->find(container);
  count_growth(-static_cast<std::int64_t>(found.object->footprint()), applied);
  end_snapshots(lane);
  table.remove(lane, found.hash, found.object->key());
  if (found.stray) {
    // These may have been kept for its sake.
    for (const auto& [hash, object, stray] : table.list(cell)) {
      if (!stray && object->erased() && object->version() <= saved_)
        saved_tombstones_.push({object->version(), container, true, object->key()});
    }
    offer_upkeep();
  }
  if (table.empty()) lane.discard(take_table(lane, container, applied));
  return applied;
}

protocol::Epoch ShardCopy::unwritten_since() {
  const std::lock_guard hold(lock_);
  return member_ ? unwritten_since_ : 0;
}

Applied ShardCopy::give_up_corrupt(Lane& lane, std::uint64_t generation, const Damage& damage,
                                   protocol::Epoch idle_epoch, const ContainerWrite* theirs) {
  const std::lock_guard hold(lock_);
  if (generation != generation_ || idle_epoch != unwritten_since_) return {DataStatus::kStale};
  const std::optional<HashedObject> found = find_corrupt(damage);
  if (!found || found->stray) return {};
  if (theirs != nullptr && !replaces(*theirs, damage.container, *found->object)) return {};
  return put_back(lane, damage.container, *found, theirs);
}

bool ShardCopy::has_only_pulled(protocol::Version version) {
  const std::lock_guard hold(lock_);
  // After a restart, only the extent can tell.
  const bool has_unwritten_spans = extent_.written_in < earliest_held_;
  return has_unwritten_spans || version > std::max(newest_in_own_spans_, newest_sent_);
}

Applied ShardCopy::take_back_unsaved(Lane& lane, std::uint64_t generation, const Damage& damage,
                                     protocol::Epoch idle_epoch) {
  const std::lock_guard hold(lock_);
  if (generation != generation_ || idle_epoch != unwritten_since_ ||
      damage.version <= std::max({saved_, pulled_unsaved_through_, newest_compared_})) {
    return {};
  }
  return put_back_replaced(lane, damage);
}

// A stream is saved in order. So a write that follows one which was sent to this member cannot be
// saved unless it is sent here too.
Applied ShardCopy::take_back_corrupt(Lane& lane, std::uint64_t generation, const Damage& damage) {
  const std::lock_guard hold(lock_);
  if (generation != generation_ || newest_sent_ == protocol::Version{} ||
      damage.version <= std::max(newest_sent_, saved_)) {
    return {};
  }
  return put_back_replaced(lane, damage);
}

Applied ShardCopy::put_back_replaced(Lane& lane, const Damage& damage) {
  const std::optional<HashedObject> found = find_corrupt(damage);
  if (!found || found->stray) return {};
  const Object* kept = find_replaced(damage.container, *found->object);
  if (kept == nullptr) return put_back(lane, damage.container, *found, nullptr);
  if (log_) kept = load_at_once(lane, *kept);
  if (kept == nullptr) return {};
  const std::string key(found->object->key());
  std::string scratch;
  const ContainerWrite older{damage.container, write_again(found->hash, key, *kept, scratch)};
  if (!is_sound(older.write) || was_dropped(older)) return {};
  return put_back(lane, damage.container, *found, &older);
}

const Object* ShardCopy::find_replaced(protocol::ContainerId container, const Object& newer) const {
  const Object* newest = nullptr;
  tail_.read_from(0, [&](const KeyLog::Entry& entry) {
    if (entry.replaced == nullptr || entry.version <= saved_) return true;
    if (entry.container != container || entry.key != newer.key()) return true;
    const protocol::Version version = entry.replaced->version();
    if (version < newer.version() && (newest == nullptr || version > newest->version()))
      newest = entry.replaced;
    return true;
  });
  return newest;
}

Applied ShardCopy::put_back(Lane& lane, protocol::ContainerId container, const HashedObject& found,
                            const ContainerWrite* older) {
  if (older == nullptr) return remove_object(lane, container, found);
  Merging merging{.force = true};
  merge_alone(lane, *older, merging);
  offer_upkeep();
  return merging.applied;
}

Applied ShardCopy::fill_stray(Lane& lane, std::uint64_t generation, ContainerWrite stray,
                              const Room& room) {
  const std::lock_guard hold(lock_);
  if (generation != generation_) return {DataStatus::kStale};
  Write& write = stray.write;
  const auto bytes = protocol::footprint(write.key.size(), write.value.size());
  if (!room.for_any || static_cast<std::int64_t>(bytes) > room.growth_bytes) {
    return {DataStatus::kNoSpace};
  }
  if (log_) log_->stray(stray);
  if (write.version > saved_) {
    pulled_unsaved_through_ = std::max(pulled_unsaved_through_, write.version);
  }
  // This copy may have the key already, in that version or another.
  Merging merging{.undo_bytes = room.undo_bytes, .is_fill = true};
  for (const HashedObject& found :
       list_objects(stray.container, range_.cell(range_.cell_of(write.hash)))) {
    if (found.object->version() == write.version) return {};
    if (found.stray || write.checksum != protocol::object_checksum(found.hash, write.value))
      continue;
    write.hash = found.hash;
    write.key = found.object->key();
    merge(lane, stray, merging);
    return merging.applied;
  }
  // A tombstone is kept too, so that another copy is asked for its key.
  Applied& applied = merging.applied;
  if (was_dropped(stray)) {
    keep_dropped_stray(lane, stray, applied);
    return applied;
  }
  const Table::Change made = table_for(lane, stray.container, applied).add_stray(lane, write);
  if (made.outcome != Table::Outcome::kApplied) applied.status = DataStatus::kBadRequest;
  count_growth(made.footprint_bytes, applied);
  return applied;
}

}  // namespace farheap::server
