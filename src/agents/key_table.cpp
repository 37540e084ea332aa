#include "agents/key_table.hpp"

#include <algorithm>
#include <bit>

#include "base/random_id.hpp"
#include "protocol/object.hpp"

namespace farheap::agents {
namespace {

constexpr std::size_t kFirstSlots = 64;
constexpr std::uint64_t kSmallInts = 4096;
constexpr std::size_t kPrefetchRows = 16;
constexpr std::uint64_t kNullWord = 0x6A09E667F3BCC909ULL;

/// One to one, so a lone word can be recognised by its hash.
std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 32)) * 0xD6E8FEB86659FD93ULL;
  x = (x ^ (x >> 32)) * 0xD6E8FEB86659FD93ULL;
  return x ^ (x >> 32);
}

/// Adding zero turns -0.0 into 0.0.
std::uint64_t float_word(double value) { return std::bit_cast<std::uint64_t>(value + 0.0); }

template <class Word>
void mix_in(const Column& column, std::vector<std::uint64_t>& hashes, Word word) {
  const std::uint8_t* valid = column.valid.empty() ? nullptr : column.valid.data();
  for (std::size_t row = 0; std::uint64_t& hash : hashes) {
    hash = mix(hash ^ (valid == nullptr || valid[row] != 0 ? word(row) : kNullWord));
    ++row;
  }
}

bool same_cell(const Column& a, std::size_t i, const Column& b, std::size_t j) {
  if (a.is_null(i) || b.is_null(j)) return a.is_null(i) == b.is_null(j);
  if (a.type == ColumnType::kString) return a.text(i) == b.text(j);
  if (a.type == ColumnType::kFloat64) return float_word(a.floats[i]) == float_word(b.floats[j]);
  return a.ints[i] == b.ints[j];
}

/// Unknown to tenants, who could otherwise store keys that all collide on a server.
std::uint64_t process_seed() {
  static const std::uint64_t seed = random_id();
  return seed;
}

}  // namespace

void hash_keys(Rows keys, std::uint64_t seed, std::vector<std::uint64_t>& hashes) {
  hashes.assign(row_count(keys), seed);
  for (const Column* key : keys) {
    if (key->type == ColumnType::kString) {
      mix_in(*key, hashes,
             [=](std::size_t row) { return protocol::key_hash(seed, key->text(row)); });
    } else if (key->type == ColumnType::kFloat64) {
      mix_in(*key, hashes, [=](std::size_t row) { return float_word(key->floats[row]); });
    } else {
      mix_in(*key, hashes,
             [=](std::size_t row) { return static_cast<std::uint64_t>(key->ints[row]); });
    }
  }
}

KeyTable::KeyTable(const Types& types)
    : keys_(empty_columns(types)), seed_(process_seed()), slots_(kFirstSlots) {}

bool KeyTable::hash_is_key(Rows keys) const {
  return keys.size() == 1 && keys_[0].type != ColumnType::kString && keys[0]->valid.empty() &&
         keys_[0].valid.empty();
}

[[gnu::always_inline]] inline std::size_t KeyTable::locate(Rows keys, std::size_t row,
                                                           std::uint64_t hash,
                                                           bool hash_is_key) const {
  const std::size_t mask = slots_.size() - 1;
  for (std::size_t at = hash & mask;; at = (at + 1) & mask) {
    const Slot& slot = slots_[at];
    if (slot.id == kAbsent) return at;
    if (slot.hash != hash) continue;
    std::size_t same = hash_is_key ? 1 : 0;
    while (same < keys.size() && same_cell(*keys[same], row, keys_[same], slot.id)) ++same;
    if (same == keys.size()) return at;
  }
}

std::uint32_t KeyTable::add(Rows keys, std::size_t row, std::uint64_t hash, std::size_t slot) {
  const auto id = static_cast<std::uint32_t>(size_++);
  for (std::size_t i = 0; i < keys_.size(); ++i) append_cell(keys_[i], *keys[i], row);
  slots_[slot] = {hash, id};
  if (size_ * (size_ < kSmallInts ? 4 : 2) <= slots_.size()) return id;
  std::vector<Slot> larger(slots_.size() * 2);
  const std::size_t mask = larger.size() - 1;
  for (const Slot& old : slots_) {
    if (old.id == kAbsent) continue;
    std::size_t at = old.hash & mask;
    while (larger[at].id != kAbsent) at = (at + 1) & mask;
    larger[at] = old;
  }
  slots_ = std::move(larger);
  return id;
}

bool KeyTable::insert_small_ints(Rows keys, std::vector<std::uint32_t>& ids) {
  const Column& key = *keys[0];
  if (keys.size() > 1 || key.type == ColumnType::kString || key.type == ColumnType::kFloat64) {
    return false;
  }
  std::uint64_t bits = 0;
  for (const std::int64_t value : key.ints) bits |= static_cast<std::uint64_t>(value);
  if (bits >= kSmallInts) return false;
  if (small_ids_.size() < bits + 2) small_ids_.resize(bits + 2, kAbsent);
  const std::int64_t* values = key.ints.data();
  const std::uint8_t* valid = key.valid.empty() ? nullptr : key.valid.data();
  std::uint32_t* known = small_ids_.data();
  for (std::size_t row = 0; std::uint32_t& id : ids) {
    const bool present = valid == nullptr || valid[row] != 0;
    std::uint32_t& entry = known[present ? values[row] + 1 : 0];
    if (entry == kAbsent) [[unlikely]] {
      const std::uint64_t word = present ? static_cast<std::uint64_t>(values[row]) : kNullWord;
      const std::uint64_t hash = mix(seed_ ^ word);
      const std::size_t slot = locate(keys, row, hash, false);
      entry = slots_[slot].id != kAbsent ? slots_[slot].id : add(keys, row, hash, slot);
    }
    id = entry;
    ++row;
  }
  return true;
}

void KeyTable::insert(Rows keys, std::vector<std::uint32_t>& ids) {
  const std::size_t rows = row_count(keys);
  ids.resize(rows);
  if (insert_small_ints(keys, ids)) return;
  hash_keys(keys, seed_, hashes_);
  const bool exact = hash_is_key(keys);
  for (std::size_t row = 0; row < rows; ++row) {
    __builtin_prefetch(
        &slots_[hashes_[std::min(row + kPrefetchRows, rows - 1)] & (slots_.size() - 1)]);
    const std::size_t slot = locate(keys, row, hashes_[row], exact);
    ids[row] = slots_[slot].id != kAbsent ? slots_[slot].id : add(keys, row, hashes_[row], slot);
  }
}

void KeyTable::find(Rows keys, std::vector<std::uint32_t>& ids) const {
  const std::size_t rows = row_count(keys);
  ids.resize(rows);
  std::vector<std::uint64_t> hashes;
  hash_keys(keys, seed_, hashes);
  const bool exact = hash_is_key(keys);
  for (std::size_t row = 0; row < rows; ++row) {
    __builtin_prefetch(
        &slots_[hashes[std::min(row + kPrefetchRows, rows - 1)] & (slots_.size() - 1)]);
    ids[row] = slots_[locate(keys, row, hashes[row], exact)].id;
  }
}

}  // namespace farheap::agents
