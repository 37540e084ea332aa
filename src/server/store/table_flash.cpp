// What a table does so that values can move between memory and flash.
#include <algorithm>
#include <mutex>

#include "server/store/table.hpp"

namespace farheap::server {

void Table::count_residence(Lane& lane, const Object::Header& is, std::int64_t sign) {
  if (is.spilled && !closed_) flash_counts_.stubs += static_cast<std::uint32_t>(sign);
  LaneFlash& flash = *lane.flash();
  if (!is.spilled && is.value_bytes != 0 && is.value_bytes < flash.space.least_value_bytes()) {
    if (!closed_) flash_counts_.small_values += static_cast<std::uint32_t>(sign);
    flash.small_bytes.add(sign * (is.value_bytes / 8 * 8));  // Slots come in whole words.
  }
  if (!is.may_spill(flash.space)) return;
  spillable_bytes_ += sign * is.value_bytes;
  flash.spillable_bytes.add(sign * is.value_bytes);
}

Table::Residence Table::residence() {
  const std::lock_guard hold(lock_);
  return closed_ ? Residence{}
                 : Residence{spillable_bytes_, flash_counts_.stubs, flash_counts_.small_values};
}

std::optional<std::uint64_t> Table::pick(std::uint64_t from_hash,
                                         absl::FunctionRef<bool(const Object&)> suits,
                                         std::vector<HashedObject>& out) const {
  const HashRange hashes = range();
  out.clear();
  if (from_hash > hashes.last) return std::nullopt;
  from_hash = std::max(from_hash, hashes.first);
  Index::PlacedObjects objects;
  const std::optional<std::uint64_t> next = index_.list_part(position_of(from_hash), objects);
  for (const auto& [object, position] : objects) prefetch_for_read(object);
  for (const auto& [object, position] : objects) {
    if (!suits(*object)) continue;
    prefetch_bytes(object, std::min(object->slot_bytes(), kUsualObjectBytes));
    const std::uint64_t hash = hash_of(object->key());
    if (hash >= from_hash && !is_stray(hash, position)) out.push_back({hash, object});
  }
  std::ranges::sort(out, {}, &HashedObject::hash);
  const int stretch = hashes.stretch();
  if (!next || (*next >> stretch) > hashes.last - hashes.first) return std::nullopt;
  return hashes.first + (*next >> stretch);
}

void Table::exchange(Lane& lane, std::uint64_t hash, std::string_view key,
                     absl::FunctionRef<Object*(const Object&, TableId)> make_twin) {
  const std::lock_guard hold(lock_);
  if (closed_) return;
  const Index::Place place = index_.place_of(position_of(hash));
  const Found found = search(place, key);
  const Object* twin = found.object != nullptr ? make_twin(*found.object, id_) : nullptr;
  if (twin == nullptr) return;
  const Object::Header was = found.object->header();
  const Object::Header is = twin->header();
  FARHEAP_CHECK(is.version == was.version && is.footprint() == was.footprint());
  index_.replace(place, *found.entry, twin);
  count_residence(lane, was, -1);
  count_residence(lane, is, 1);
  found.object->retire(lane);
}

}  // namespace farheap::server
