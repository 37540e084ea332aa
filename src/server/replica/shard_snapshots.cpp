#include "server/replica/shard_snapshots.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "protocol/snapshot.hpp"
#include "server/replica/shard_copy.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kSnapshotSliceBytes = std::size_t{24} << 10;

/// A snapshot's live objects in a short stretch of hashes, in order.
struct Listing {
  std::vector<HashedObject> objects;
  std::optional<std::uint64_t> end;
};

Listing list_shown(Lane& lane, absl::FunctionRef<bool(protocol::Version)> shows,
                   const ShardSnapshots::Tables& tables, std::uint64_t from_hash) {
  Listing all;
  std::vector<HashedObject> listed;
  for (Table* table : tables) {
    const auto gets_its_key = [&](const HashedObject& found) {
      return found.stray && table->guess_key(lane, found);
    };
    std::optional<std::uint64_t> end = table->scan(from_hash, listed);
    while (std::ranges::any_of(listed, gets_its_key)) end = table->scan(from_hash, listed);
    if (end) all.end = std::min(*end, all.end.value_or(*end));
    std::erase_if(listed, [&](const HashedObject& found) {
      return (found.object->erased() && !table->blocks_listing(found)) ||
             !shows(found.object->version());
    });
    const auto added = all.objects.insert(all.objects.end(), listed.begin(), listed.end());
    std::ranges::inplace_merge(all.objects, added, {}, &HashedObject::hash);
  }
  std::erase_if(all.objects, [&](const auto& found) { return all.end && found.hash >= *all.end; });
  return all;
}

// A mend can put an object back in its table after it has been copied aside.
bool repeats_earlier_key(const std::vector<HashedObject>& objects, std::size_t index) {
  for (std::size_t end = index; end > 0 && objects[end - 1].hash == objects[index].hash; --end) {
    if (objects[end - 1].object->key() == objects[index].object->key()) return true;
  }
  return false;
}

/// Loads the first object, and any others of its hash. If they must wait, it asks for the rest too.
bool load_same_hash(Lane& lane, std::span<HashedObject> objects) {
  for (HashedObject& found : objects) {
    if (found.hash != objects.front().hash) break;
    const Object* loaded = lane.load(*found.object, Access::kInWalk);
    if (loaded == nullptr) {
      for (const HashedObject& later : objects) {
        if (!lane.prefetch(*later.object, Access::kInWalk)) break;
      }
      return false;
    }
    found.object = loaded;
  }
  return true;
}

/// A large value takes its size twice: it is gathered in one stretch, and then stored.
std::optional<MemoryBudget::Charge> reserve_copy(MemoryBudget& budget, const Object& object) {
  const std::size_t bytes = object.footprint();
  if (bytes <= kLargeBufferBytes) {
    if (!budget.has_room(2 * bytes)) return std::nullopt;
    return MemoryBudget::Charge();
  }
  if (std::cmp_less(budget.room_to_hold(), bytes)) return std::nullopt;
  return budget.try_charge(2 * bytes);
}

std::int64_t whole_footprint(const Table& table) {
  return static_cast<std::int64_t>(table.footprint() + protocol::kTableFootprint);
}

}  // namespace

bool ShardSnapshots::begin(SnapshotId id, protocol::Version cut, protocol::Version saved) {
  if (snapshots_.size() == protocol::kMostSnapshots) return false;
  auto* const memory = &store_.metadata();
  snapshots_.emplace(id, Snapshot{.id = id,
                                  .cut = cut,
                                  .saved = saved,
                                  .parts = decltype(Snapshot::parts)(memory),
                                  .later_tables = std::pmr::set<const Table*>(memory),
                                  .late_writes = std::pmr::set<protocol::Version>(memory)});
  return true;
}

void ShardSnapshots::thaw(SnapshotId id) {
  if (const auto found = snapshots_.find(id); found != snapshots_.end())
    found->second.is_frozen = false;
}

// What mends a corrupt object is not hidden, since no reader has had that object.
bool ShardSnapshots::Snapshot::is_late(protocol::ContainerId container, const Write& write,
                                       const Object* old) const {
  if (write.version > cut || write.version <= saved) return false;
  const auto part = parts.find(container);
  const Table* replaced = part != parts.end() ? part->second.replaced.get() : nullptr;
  const Object* kept = replaced != nullptr ? replaced->find(write.hash, write.key) : nullptr;
  return (kept == nullptr || kept->version() < write.version) &&
         (old == nullptr || (old->version() < write.version && is_sound(write.hash, *old)));
}

bool ShardSnapshots::is_frozen() const {
  return std::ranges::any_of(snapshots_, [](const auto& entry) { return entry.second.is_frozen; });
}

std::optional<ShardSnapshots::TableName> ShardSnapshots::table_after(const TableName& name) const {
  if (name.snapshot != 0 && !name.is_dropped) return TableName{name.snapshot, name.container, true};
  for (auto next = snapshots_.lower_bound(name.snapshot); next != snapshots_.end(); ++next) {
    const auto& parts = next->second.parts;
    const auto part =
        next->first == name.snapshot ? parts.upper_bound(name.container) : parts.begin();
    if (part != parts.end()) return TableName{next->first, part->first};
  }
  return std::nullopt;
}

Table* ShardSnapshots::find_table(const TableName& name) const {
  const auto snapshot = snapshots_.find(name.snapshot);
  if (snapshot == snapshots_.end()) return nullptr;
  const auto part = snapshot->second.parts.find(name.container);
  if (part == snapshot->second.parts.end()) return nullptr;
  if (!name.is_dropped) return part->second.replaced.get();
  return part->second.dropped ? part->second.dropped->get() : nullptr;
}

void ShardSnapshots::end(Lane& lane, SnapshotId id) {
  const auto ended = snapshots_.extract(id);
  if (!ended.empty()) discard_parts(lane, ended.mapped());
}

void ShardSnapshots::discard_parts(Lane& lane, Snapshot& snapshot) {
  for (auto& [container, part] : snapshot.parts) {
    if (part.replaced) discard(lane, std::move(part.replaced));
    if (part.dropped.use_count() == 1) discard(lane, std::move(*part.dropped));
  }
  snapshot.parts.clear();
  borrow(snapshot, -snapshot.borrowed_bytes);
}

void ShardSnapshots::borrow(Snapshot& snapshot, std::int64_t bytes) {
  snapshot.borrowed_bytes += bytes;
  store_.borrowers().add(snapshot.id, bytes);
}

void ShardSnapshots::end_all(Lane& lane) {
  while (!empty()) end(lane, snapshots_.begin()->first);
}

void ShardSnapshots::discard(Lane& lane, std::unique_ptr<Table> table) {
  store_.count_as_lent(-whole_footprint(*table));
  lane.discard(std::move(table));
}

void ShardSnapshots::prefetch(std::span<const ContainerWrite> writes) const {
  std::vector<Lookup> lookups;
  lookups.reserve(writes.size());
  for (const auto& [id, snapshot] : snapshots_) {
    lookups.clear();
    for (const auto& [container, write] : writes) {
      if (const auto part = snapshot.parts.find(container); part != snapshot.parts.end())
        lookups.push_back({part->second.replaced.get(), write.hash, kCacheLineBytes});
    }
    look_up(lookups, LookupFor::kReplacing);
  }
}

void ShardSnapshots::before_write(Lane& lane, protocol::ContainerId container, const Table& table,
                                  const Write& write, std::optional<protocol::Version> drop) {
  const Object* old = table.find_or_stray(write.hash, write.key);
  // Nobody knows what this replaces.
  if (old != nullptr && old->key() != write.key) return end_all(lane);
  for (auto& [id, snapshot] : snapshots_) {
    if (drop && snapshot.shows(*drop)) continue;
    if (snapshot.is_late(container, write, old)) snapshot.late_writes.insert(write.version);
    if (snapshot.shows(write.version)) continue;
    if (table.empty()) snapshot.later_tables.insert(&table);
    if (old != nullptr && !old->erased()) keep(lane, snapshot, container, write.hash, *old);
  }
}

void ShardSnapshots::before_removal(Lane& lane, protocol::ContainerId container,
                                    const HashedObject& found) {
  if (found.object->erased()) return;
  if (found.stray) return end_all(lane);
  for (auto& [id, snapshot] : snapshots_)
    keep(lane, snapshot, container, found.hash, *found.object);
}

void ShardSnapshots::keep(Lane& lane, Snapshot& snapshot, protocol::ContainerId container,
                          std::uint64_t hash, const Object& object) {
  if (!snapshot.shows(object.version()) || snapshot.lacked_room) return;
  const std::optional<MemoryBudget::Charge> room = reserve_copy(store_.budget(), object);
  if (!room) {
    snapshot.lacked_room = true;
    return discard_parts(lane, snapshot);
  }
  std::unique_ptr<Table>& replaced = snapshot.parts[container].replaced;
  std::int64_t bytes = replaced ? 0 : protocol::kTableFootprint;
  if (!replaced) replaced = Table::make(store_, protocol::container_seed(heap_, container), range_);
  std::string scratch;
  bytes += replaced->merge(lane, write_again(hash, object.key(), object, scratch)).footprint_bytes;
  store_.count_as_lent(bytes);
  borrow(snapshot, bytes);
}

std::unique_ptr<Table> ShardSnapshots::offer_dropped(protocol::ContainerId container,
                                                     protocol::Version drop,
                                                     std::unique_ptr<Table> table) {
  const std::int64_t bytes = whole_footprint(*table);
  const auto shared = std::make_shared<std::unique_ptr<Table>>(std::move(table));
  for (auto& [id, snapshot] : snapshots_) {
    const bool is_later = snapshot.later_tables.erase(shared->get()) > 0;
    if (is_later || snapshot.shows(drop) || snapshot.lacked_room ||
        snapshot.parts[container].dropped) {
      continue;
    }
    snapshot.parts[container].dropped = shared;
    borrow(snapshot, bytes);
  }
  if (shared.use_count() == 1) return std::move(*shared);
  store_.count_as_lent(bytes);
  return nullptr;
}

SnapshotRead ShardSnapshots::read(Lane& lane, SnapshotId id, protocol::ContainerId container,
                                  Tables tables, std::optional<std::uint64_t>& cursor, Take take) {
  const Snapshot& snapshot = snapshots_.at(id);
  if (snapshot.lacked_room) return SnapshotRead::kNoRoom;
  if (const auto part = snapshot.parts.find(container); part != snapshot.parts.end()) {
    if (part->second.replaced) tables.push_back(part->second.replaced.get());
    if (part->second.dropped) tables.push_back(part->second.dropped->get());
  }
  const std::uint64_t from_hash = cursor.value_or(0);
  const auto shows = [&](protocol::Version version) { return snapshot.shows(version); };
  auto [objects, end] = list_shown(lane, shows, tables, from_hash);
  const auto blocks = [&](const HashedObject& found) {
    return found.stray ||
           (found.object->version() > snapshot.saved && !is_sound(found.hash, *found.object));
  };
  if (const auto first = std::ranges::find_if(objects, blocks); first != objects.end()) {
    if (first->hash <= from_hash)
      return first->stray ? SnapshotRead::kBlocked : SnapshotRead::kUnsavedAndCorrupt;
    end = first->hash;
  }
  bool wants_more = true;
  for (std::size_t index = 0, bytes = 0; index < objects.size(); ++index) {
    const HashedObject& found = objects[index];
    // No cursor can lie between two keys with one hash.
    const bool may_end = index == 0 || found.hash != objects[index - 1].hash;
    if (found.hash == end || (may_end && (!wants_more || take.ends_before(found)))) {
      end = found.hash;
      break;
    }
    if (may_end && take.needs_values && lane.flash() != nullptr &&
        !load_same_hash(lane, std::span(objects).subspan(index))) {
      end = found.hash;
      break;
    }
    if (repeats_earlier_key(objects, index)) continue;
    bytes += found.object->value_bytes();
    wants_more = take.add(*found.object) && bytes < kSnapshotSliceBytes;
  }
  cursor = end;
  return SnapshotRead::kOk;
}

protocol::Epoch ShardCopy::freeze(SnapshotId id) {
  const std::lock_guard hold(lock_);
  if (readable() == nullptr) return 0;
  if (!snapshots_) snapshots_ = std::make_unique<ShardSnapshots>(store_, heap_, range_);
  return snapshots_->begin(id, std::max(newest_, saved_), saved_) ? epochs_.shard : 0;
}

std::optional<ShardSnapshots::TableName> ShardCopy::kept_table_after(
    const ShardSnapshots::TableName& name) {
  const std::lock_guard hold(lock_);
  return snapshots_ ? snapshots_->table_after(name) : std::nullopt;
}

Table* ShardCopy::find_kept_table(const ShardSnapshots::TableName& name) {
  const std::lock_guard hold(lock_);
  return snapshots_ ? snapshots_->find_table(name) : nullptr;
}

void ShardCopy::thaw(SnapshotId id) {
  const std::lock_guard hold(lock_);
  if (snapshots_) snapshots_->thaw(id);
}

void ShardCopy::end_snapshot(Lane& lane, SnapshotId id) {
  const std::lock_guard hold(lock_);
  if (!snapshots_) return;
  snapshots_->end(lane, id);
  if (snapshots_->empty()) snapshots_ = nullptr;
}

void ShardCopy::end_snapshots(Lane& lane) {
  if (snapshots_) std::exchange(snapshots_, nullptr)->end_all(lane);
}

SnapshotRead ShardCopy::read_snapshot(Lane& lane, SnapshotId id, protocol::ContainerId container,
                                      std::optional<std::uint64_t>& cursor,
                                      ShardSnapshots::Take take) {
  const std::lock_guard hold(lock_);
  if (!snapshots_ || !snapshots_->contains(id)) return SnapshotRead::kGone;
  ShardSnapshots::Tables tables;
  if (Table* table = tables_->find(container)) tables.push_back(table);
  for (const DroppedTable& dropped : dropped_tables_) {
    if (dropped.container == container && dropped.table && !snapshots_->shows(id, dropped.version))
      tables.push_back(dropped.table.get());
  }
  return snapshots_->read(lane, id, container, std::move(tables), cursor, take);
}

}  // namespace farheap::server
