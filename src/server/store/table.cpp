#include "server/store/table.hpp"

#include <algorithm>
#include <mutex>
#include <span>

#include "base/check.hpp"

namespace farheap::server {

HashRange HashRange::of_shard(protocol::ShardIndex shard, std::uint32_t shard_count) {
  const auto first_of = [shard_count](std::uint64_t index) {
    return (((index << 32) + shard_count - 1) / shard_count) << 32;
  };
  return {first_of(shard), first_of(std::uint64_t{shard} + 1) - 1};
}

HashRange HashRange::cell(std::uint32_t number) const {
  const int bits = Leaf::kOffsetBits - stretch();
  const std::uint64_t start = first + (std::uint64_t{number} << bits);
  return {start, start + ((std::uint64_t{1} << bits) - 1)};
}

Table::Table(Store& store, std::uint64_t seed, HashRange range)
    : first_hash_top_(range.first >> 32),
      last_hash_top_(range.last >> 32),
      seed_checks_(checks_of(seed)),
      id_(store.new_table_id()),
      index_(id_, store.pages()),
      seed_(seed),
      store_(store) {
  FARHEAP_CHECK(this->range().first == range.first && this->range().last == range.last);
  store_.add_table(id_, *this);
}

std::unique_ptr<Table> Table::make(Store& store, std::uint64_t seed, HashRange range) {
  void* memory = store.metadata().allocate(sizeof(Table), alignof(Table));
  return std::unique_ptr<Table>(::new (memory) Table(store, seed, range));
}

void Table::operator delete(Table* table, std::destroying_delete_t /*tag*/) {
  MetadataHeap& memory = table->store_.metadata();
  table->~Table();
  memory.deallocate(table, sizeof(Table), alignof(Table));
}

Table::~Table() {
  index_.free_nodes(store_.metadata());
  if (!closed_) store_.remove_table(id_);
}

std::optional<Index::Place> Table::make_room(Lane& lane, std::uint64_t position) {
  return index_.make_room(lane, position,
                          [this](const Index::Placed& placed) { return full_position(placed); });
}

Table::Change Table::search_and_merge(Lane& lane, const Write& write, bool force) {
  if (const Lookup* lookup = write.lookup; lookup != nullptr && lookup->table == this &&
                                           lookup->place.leaf != nullptr &&
                                           Index::is_current(lookup->place) && !has_had_strays()) {
    if (Leaf::Entry* vacancy = index_.plain_vacancy(lookup->place)) {
      index_.insert_at(lookup->place, *vacancy, make_new(lane, write));
      return {Outcome::kApplied, static_cast<std::int64_t>(write.footprint())};
    }
  }
  const std::uint64_t position = position_of(write.hash);
  Index::Place place = index_.place_of(position);
  Found found = search(place, write.key);
  if (may_be_stray(found) && restore_key_locked(lane, write.hash, write.key, write.version)) {
    place = index_.place_of(position);
    found = search(place, write.key);
  }
  Object* const old = found.object;
  if (old == nullptr) return insert(lane, write, position);
  if (write.version <= old->version() && !force) {
    const bool mends =
        write.version == old->version() && !is_sound(write.hash, *old) && is_sound(write);
    if (!mends) return {.old = old};
  }
  return replace(lane, write, place, found, old->header());
}

Table::Change Table::insert(Lane& lane, const Write& write, std::uint64_t position) {
  const std::optional<Index::Place> room = make_room(lane, position);
  if (!room) return {Outcome::kTooManyCollisions};
  index_.insert(*room, make_new(lane, write));
  return {Outcome::kApplied, static_cast<std::int64_t>(write.footprint())};
}

const Object* Table::make_new(Lane& lane, const Write& write) {
  const Object* object = Object::make(lane, id_, write);
  count(write.erased, 1);
  if (lane.flash() != nullptr) count_residence(lane, object->header(), 1);
  footprint_.store(footprint() + write.footprint(), std::memory_order_relaxed);
  note_version(write.version);
  return object;
}

Table::Change Table::merge(Lane& lane, const Write& write, bool force) {
  const Change made = Writer(*this).merge(lane, write, force);
  if (made.outcome == Outcome::kApplied && made.old != nullptr) {
    made.old->retire(lane, made.old_value_bytes.has_value());
  }
  return made;
}

void Table::forget(Lane& lane, std::uint64_t hash, std::string_view key,
                   protocol::Version version) {
  const std::lock_guard hold(lock_);
  Found found = search(index_.place_of(position_of(hash)), key);
  if (may_be_stray(found) && restore_key_locked(lane, hash, key, version)) {
    found = search(index_.place_of(position_of(hash)), key);
  }
  if (found.object != nullptr && found.object->erased() && found.object->version() <= version &&
      !may_have_erased_stray(hash, *found.object)) {
    remove_locked(lane, hash, found);
  }
}

void Table::remove(Lane& lane, std::uint64_t hash, std::string_view key) {
  const std::lock_guard hold(lock_);
  const Found found = search(index_.place_of(position_of(hash)), key);
  if (found.object != nullptr) remove_locked(lane, hash, found);
}

void Table::remove_locked(Lane& lane, std::uint64_t hash, Found found) {
  index_.remove(lane, position_of(hash), *found.entry);
  count_out(lane, *found.object);
  found.object->retire(lane);
}

std::optional<std::uint64_t> Table::scan(std::uint64_t from_hash,
                                         std::vector<HashedObject>& out) const {
  const HashRange hashes = range();
  const int stretch = hashes.stretch();
  out.clear();
  if (from_hash > hashes.last) return std::nullopt;
  from_hash = std::max(from_hash, hashes.first);
  Index::PlacedObjects objects;
  const std::optional<std::uint64_t> next = index_.list_part(position_of(from_hash), objects);
  for (const auto& [object, position] : objects) prefetch_bytes(object, kUsualObjectBytes);
  for (const auto& [object, position] : objects) {
    const std::uint64_t hash = hash_of(object->key());
    if (!is_stray(hash, position)) {
      if (hash >= from_hash) out.push_back({hash, object});
    } else if (position >> Leaf::kOffsetBits >= hashes.cell_of(from_hash)) {
      out.push_back({hashes.first + (position >> stretch), object, true});
    }
  }
  std::ranges::sort(out, {}, &HashedObject::hash);
  // A key that was removed and put back while the leaf was read can appear at two entries.
  const auto repeats = std::ranges::unique(out, [](const auto& left, const auto& right) {
    return left.hash == right.hash && left.object->key() == right.object->key();
  });
  out.erase(repeats.begin(), repeats.end());
  if (!next || (*next >> stretch) > hashes.last - hashes.first) return std::nullopt;
  return hashes.first + (*next >> stretch);
}

std::vector<HashedObject> Table::list(HashRange hashes) const {
  std::vector<HashedObject> within;
  std::vector<HashedObject> listed;
  for (std::optional next = hashes.first; next && *next <= hashes.last;) {
    next = scan(*next, listed);
    for (const HashedObject& found : listed) {
      if (found.hash <= hashes.last) within.push_back(found);
    }
  }
  return within;
}

void Table::warm_up_scan(std::uint64_t from_hash, absl::FunctionRef<void()> give_way) const {
  constexpr std::size_t kObjectsBetweenPauses = 24;
  const HashRange hashes = range();
  if (from_hash > hashes.last) return;
  Index::PlacedObjects objects;
  index_.list_part(position_of(std::max(from_hash, hashes.first)), objects);
  std::size_t count = 0;
  for (const auto& [object, position] : objects) {
    prefetch_bytes(object, kUsualObjectBytes);
    if (++count % kObjectsBetweenPauses == 0) give_way();
  }
  give_way();
}

void Table::count(bool erased, std::int64_t sign) {
  Corrected<std::uint64_t>& objects = erased ? tombstones_ : live_;
  objects.store(objects.load() + sign);
}

void Table::count_out(Lane& lane, const Object& object) {
  if (lane.flash() != nullptr) count_residence(lane, object.header(), -1);
  count(object.erased(), -1);
  footprint_.store(footprint() - object.footprint(), std::memory_order_relaxed);
}

std::size_t Table::move(Lane& lane, Slot* slot) {
  const std::lock_guard hold(lock_);
  const SlotKind kind = slot->kind();
  if (closed_ || kind == SlotKind::kFree) return 0;
  if (kind == SlotKind::kLeaf) {
    const std::uint64_t position = static_cast<Leaf*>(slot)->first_position;
    const Index::Place place = index_.place_of(position);
    if (place.leaf != slot) return 0;
    index_.rebuild(lane, position);
    return place.capacity * sizeof(Leaf::Entry);
  }
  if (kind == SlotKind::kPiece) {
    auto* piece = static_cast<Piece*>(slot);
    const auto moved = [&](Object* object) { return object->move_piece(lane, piece); };
    const Index::Place place = index_.place_of(position_of(piece->object_hash));
    return index_.probe(place, moved) != nullptr ? piece->size.load() : 0;
  }
  auto* object = static_cast<Object*>(slot);
  const Index::Place place = index_.place_of(position_of(hash_of(object->key())));
  Leaf::Entry* entry = index_.probe(place, [object](Object* other) { return other == object; });
  if (entry == nullptr) return 0;
  index_.replace(place, *entry, object->copy(lane));
  lane.retire(slot);
  return object->slot_bytes();
}

void Table::close() {
  const std::lock_guard hold(lock_);
  closed_ = true;
  dismantled_to_ = 0;
  store_.remove_table(id_);
}

bool Table::dismantle(Lane& lane, std::size_t limit) {
  const Index::Place place = index_.place_of(dismantled_to_);
  Index::Objects objects;
  const std::optional<std::uint64_t> next = index_.list(dismantled_to_, objects);
  const std::span part = std::span(objects)
                             .subspan(dismantled_in_leaf_)
                             .first(std::min(limit, objects.size() - dismantled_in_leaf_));
  for (const Object* object : part) __builtin_prefetch(object);
  for (Object* object : part) {
    count_out(lane, *object);
    object->retire(lane);
  }
  dismantled_in_leaf_ += part.size();
  if (dismantled_in_leaf_ < objects.size()) return false;
  if (place.leaf != nullptr) lane.retire(place.leaf);
  dismantled_in_leaf_ = 0;
  dismantled_to_ = next.value_or(0);
  FARHEAP_CHECK(next || (empty() && footprint() == 0 && spillable_bytes_ == 0));
  return !next;
}

}  // namespace farheap::server
