// How a table finds objects whose keys are corrupt, and gives them their keys back.
//
// A checksum starts from the key's hash, so a stray with a sound value knows its key when it sees
// it. So does any stray that is shown its own version. A stub has no checksum at hand, and takes a
// key of its cell that is one bit away, but no guess that its record does not bear out. A stray
// stays in its entry. Where the index needs more of a position than that gives, it goes to the
// start of its cell.
#include <algorithm>
#include <bit>
#include <climits>
#include <mutex>
#include <string>

#include "base/check.hpp"
#include "protocol/checksum.hpp"
#include "server/store/table.hpp"

namespace farheap::server {
namespace {

std::uint64_t cell_start(std::uint64_t position) {
  return position >> Leaf::kOffsetBits << Leaf::kOffsetBits;
}

bool differ_in_one_bit(std::string_view left, std::string_view right) {
  int bits = 0;
  for (std::size_t i = 0; i < left.size(); ++i)
    bits += std::popcount(static_cast<std::uint8_t>(left[i] ^ right[i]));
  return bits == 1;
}

}  // namespace

std::uint64_t Table::full_position(const Index::Placed& placed) {
  const std::uint64_t hash = hash_of(placed.object->key());
  if (!is_stray(hash, placed.position)) return position_of(hash);
  has_had_strays_ = true;
  return cell_start(placed.position);
}

Table::Found Table::find_stray(std::uint64_t position,
                               absl::FunctionRef<bool(const Object&)> suits) const {
  Found found;
  for (const std::uint64_t at : {position, cell_start(position)}) {
    found.entry = index_.probe(index_.place_of(at), [&](Object* object) {
      found.object = object;
      return is_stray(hash_of(object->key()), position) && suits(*object);
    });
    if (found.entry != nullptr) return found;
  }
  return {};
}

const Object* Table::look_among_strays(std::uint64_t hash, std::string_view key) const {
  const Object* newest = nullptr;
  bool may_be_live = false;
  find_stray(position_of(hash), [&](const Object& stray) {
    if (newest == nullptr || stray.version() > newest->version()) newest = &stray;
    may_be_live = may_be_live || !stray.erased();
    return false;
  });
  // The key is put right before its stray goes, so it is looked up second.
  const Object* own = find(hash, key);
  may_be_live = may_be_live || (own != nullptr && !own->erased());
  if (newest == nullptr || !may_be_live) return own;
  return own != nullptr && own->version() >= newest->version() ? own : newest;
}

bool Table::hides_live_object(const HashedObject& stray) const {
  return std::ranges::any_of(
      list(range().cell(range().cell_of(stray.hash))), [&](const HashedObject& found) {
        return !found.object->erased() && found.object->version() < stray.object->version();
      });
}

bool Table::may_have_erased_stray(std::uint64_t hash, const Object& tombstone) const {
  const auto is_older = [&](const Object& stray) {
    return !stray.erased() && stray.version() < tombstone.version();
  };
  return has_had_strays() && find_stray(position_of(hash), is_older).object != nullptr;
}

bool Table::restore_key(Lane& lane, std::uint64_t hash, std::string_view key,
                        std::optional<protocol::Version> version) {
  const std::lock_guard hold(lock_);
  return !closed_ && may_be_stray(search(index_.place_of(position_of(hash)), key)) &&
         restore_key_locked(lane, hash, key, version);
}

bool Table::restore_key_locked(Lane& lane, std::uint64_t hash, std::string_view key,
                               std::optional<protocol::Version> version) {
  const std::uint64_t position = position_of(hash);
  const auto is_its = [&](const Object& object) {
    const bool its =
        object.key().size() == key.size() &&
        (object.version() == version ||
         (object.spilled() ? differ_in_one_bit(object.key(), key) : has_checksum_of(hash, object)));
    if (!its) has_had_strays_ = true;
    return its;
  };
  Object* const stray = find_stray(position, is_its).object;
  if (stray == nullptr) return false;
  const auto is_stray_itself = [stray](const Object* object) { return object == stray; };

  const Index::Place place = index_.place_of(position);
  if (Leaf::Entry* entry = index_.probe(place, is_stray_itself)) {
    index_.replace(place, *entry, stray->copy_as(lane, key));
  } else {
    const std::optional<Index::Place> room = make_room(lane, position);
    if (!room) return false;
    index_.insert(*room, stray->copy_as(lane, key));
    entry = index_.probe(index_.place_of(cell_start(position)), is_stray_itself);
    FARHEAP_CHECK(entry != nullptr);
    index_.remove(lane, cell_start(position), *entry);
  }
  lane.retire(static_cast<Slot*>(stray));
  return true;
}

bool Table::guess_key(Lane& lane, const HashedObject& stray) {
  // Of all the keys that are tried, a wrong one may well lie in a stub's cell.
  std::optional<FlashValue> spilled;
  if (stray.object->spilled()) {
    const RecordReader::Result read = lane.read_record(*stray.object, Access::kAlone);
    if (read.status != RecordReader::Status::kLoaded) return false;
    spilled = read.value;
  }
  const auto may_be_its = [&](std::uint64_t hash) {
    return !is_stray(hash, position_of(stray.hash)) &&
           (!spilled || protocol::object_checksum(hash, spilled->bytes) == spilled->checksum);
  };
  std::string key(stray.object->key());
  for (char& byte : key) {
    const char stored = byte;
    for (int bit = 0; bit < CHAR_BIT; ++bit) {
      byte = static_cast<char>(stored ^ (1 << bit));
      const std::uint64_t hash = hash_of(key);
      if (may_be_its(hash) && restore_key(lane, hash, key)) return true;
    }
    byte = stored;
  }
  return false;
}

Table::Change Table::add_stray(Lane& lane, const Write& write) {
  const std::lock_guard hold(lock_);
  has_had_strays_ = true;
  return insert(lane, write, cell_start(position_of(write.hash)));
}

}  // namespace farheap::server
