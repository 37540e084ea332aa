#include "agents/key_table.hpp"

#include <algorithm>
#include <bit>

#include "base/random_id.hpp"
#include "protocol/object.hpp"

namespace farheap::agents {
namespace {

constexpr std::size_t kFirstSlots = 64;
constexpr std::uint64_t kSmallInts = 1 << 13;
/// A small table can afford to be emptier, which saves mispredicted probes.
constexpr std::size_t kSparseKeys = 4096;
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
    : keys_(empty_columns(types)),
      seed_(process_seed()),
      slots_(kFirstSlots),
      small_bits_(types.size()) {}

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
  if (size_ * (size_ < kSparseKeys ? 4 : 2) <= slots_.size()) return id;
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

bool KeyTable::pack_small_ints(Rows keys, std::vector<std::uint32_t>& codes) {
  int total_bits = 0;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const Column& key = *keys[i];
    if (key.type == ColumnType::kString || key.type == ColumnType::kFloat64) return false;
    std::uint64_t ones = 0;
    for (const std::int64_t value : key.ints) ones |= static_cast<std::uint64_t>(value);
    // Each key's code is its value plus one, or zero for null.
    const int bits = std::bit_width(std::min(ones, kSmallInts) + 1);
    if (bits > small_bits_[i]) small_ids_.clear();
    small_bits_[i] = std::max(small_bits_[i], bits);
    total_bits += small_bits_[i];
    if (total_bits > std::countr_zero(kSmallInts)) return false;
  }
  small_ids_.resize(std::size_t{1} << total_bits, kAbsent);
  std::ranges::fill(codes, 0);
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const std::int64_t* values = keys[i]->ints.data();
    const std::uint8_t* valid = keys[i]->valid.empty() ? nullptr : keys[i]->valid.data();
    std::uint32_t* __restrict code = codes.data();
    for (std::size_t row = 0, rows = codes.size(), bits = small_bits_[i]; row < rows; ++row) {
      const auto part = static_cast<std::uint32_t>(values[row]) + 1;
      code[row] = code[row] << bits | (valid == nullptr ? part : part & -std::uint32_t{valid[row]});
    }
  }
  return true;
}

inline std::uint32_t KeyTable::find_or_add(Rows keys, std::size_t row, bool hash_is_key) {
  const std::size_t slot = locate(keys, row, hashes_[row], hash_is_key);
  return slots_[slot].id != kAbsent ? slots_[slot].id : add(keys, row, hashes_[row], slot);
}

void KeyTable::insert(Rows keys, std::vector<std::uint32_t>& ids) {
  const std::size_t rows = row_count(keys);
  ids.resize(rows);
  if (pack_small_ints(keys, ids)) {
    hashes_.clear();
    for (std::size_t row = 0; std::uint32_t& code : ids) {
      std::uint32_t& known = small_ids_[code];
      if (known == kAbsent) [[unlikely]] {
        if (hashes_.empty()) hash_keys(keys, seed_, hashes_);
        known = find_or_add(keys, row, false);
      }
      code = known;
      ++row;
    }
    return;
  }
  hash_keys(keys, seed_, hashes_);
  const bool exact = hash_is_key(keys);
  for (std::size_t row = 0; row < rows; ++row) {
    prefetch_slot(hashes_, row);
    ids[row] = find_or_add(keys, row, exact);
  }
}

void KeyTable::prefetch_slot(const std::vector<std::uint64_t>& hashes, std::size_t row) const {
  const std::size_t ahead = std::min(row + kPrefetchRows, hashes.size() - 1);
  __builtin_prefetch(&slots_[hashes[ahead] & (slots_.size() - 1)]);
}

void KeyTable::find(Rows keys, std::vector<std::uint32_t>& ids) const {
  const std::size_t rows = row_count(keys);
  ids.resize(rows);
  std::vector<std::uint64_t> hashes;
  hash_keys(keys, seed_, hashes);
  const bool exact = hash_is_key(keys);
  for (std::size_t row = 0; row < rows; ++row) {
    prefetch_slot(hashes, row);
    ids[row] = slots_[locate(keys, row, hashes[row], exact)].id;
  }
}

}  // namespace farheap::agents
