#include "agents/key_table.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "agents/wide_vectors.hpp"
#include "base/random_id.hpp"
#include "protocol/object.hpp"

namespace farheap::agents {
namespace {

constexpr std::size_t kFirstSlots = 64;
constexpr std::uint64_t kSmallInts = 1 << 13;
/// A small table can afford to be emptier, which saves mispredicted probes.
constexpr std::size_t kSparseKeys = 4096;
constexpr std::size_t kPrefetchRows = 24;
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
void mix_in(const Column& column, std::span<std::uint64_t> hashes, Word word) {
  const std::uint8_t* valid = column.valid.empty() ? nullptr : column.valid.data();
  std::uint64_t* __restrict hash = hashes.data();
  for (std::size_t row = 0; row < hashes.size(); ++row) {
    const std::uint64_t value = word(row);
    hash[row] = mix(hash[row] ^ (valid == nullptr || valid[row] != 0 ? value : kNullWord));
  }
}

/// Adds to `rows` each whose cell is not `same(row, id)` as its number's key.
template <class Same>
void find_unlike(const Column& cells, const Column& known, Indices ids,
                 std::vector<std::uint32_t>& rows, Same same) {
  const bool has_nulls = !cells.valid.empty() || !known.valid.empty();
  for (std::uint32_t row = 0; row < ids.size(); ++row) {
    const std::uint32_t id = ids[row];
    if (id == KeyTable::kAbsent) continue;
    const bool null = has_nulls && cells.is_null(row);
    if ((has_nulls && null != known.is_null(id)) || (!null && !same(row, id))) [[unlikely]] {
      rows.push_back(row);
    }
  }
}

bool same_cell(const Column& a, std::size_t i, const Column& b, std::size_t j) {
  if (a.is_null(i) || b.is_null(j)) return a.is_null(i) == b.is_null(j);
  if (a.type == ColumnType::kString) return a.text(i) == b.text(j);
  if (a.type == ColumnType::kFloat64) return float_word(a.floats[i]) == float_word(b.floats[j]);
  return a.ints[i] == b.ints[j];
}

}  // namespace

std::uint64_t secret_seed() {
  static const std::uint64_t seed = random_id();
  return seed;
}

void hash_keys(Rows keys, std::uint64_t seed, std::vector<std::uint64_t>& hashes) {
  hashes.assign(row_count(keys), seed);
  for (const Column* key : keys) {
    if (key->type == ColumnType::kString) {
      mix_in(*key, hashes,
             [=](std::size_t row) { return protocol::key_hash(seed, key->text(row)); });
    } else if (key->type == ColumnType::kFloat64) {
      with_wide_vectors([&, in = key->floats.data()] {
        mix_in(*key, hashes, [=](std::size_t row) { return float_word(in[row]); });
      });
    } else {
      with_wide_vectors([&, in = key->ints.data()] {
        mix_in(*key, hashes, [=](std::size_t row) { return static_cast<std::uint64_t>(in[row]); });
      });
    }
  }
}

KeyTable::KeyTable(const Types& types)
    : keys_(empty_columns(types)),
      seed_(secret_seed()),
      slots_(kFirstSlots),
      small_bits_(types.size()) {}

void KeyTable::reserve(std::size_t keys) {
  const std::size_t needed = keys * (keys < kSparseKeys ? 4 : 2);
  if (needed <= slots_.size()) return;
  std::vector<Slot> larger(std::bit_ceil(needed));
  const std::size_t mask = larger.size() - 1;
  for (const Slot& old : slots_) {
    if (old.id == kAbsent) continue;
    std::size_t at = old.hash & mask;
    while (larger[at].id != kAbsent) at = (at + 1) & mask;
    larger[at] = old;
  }
  slots_ = std::move(larger);
}

Columns KeyTable::take_keys() {
  Columns keys(keys_.size());
  for (std::size_t i = 0; i < keys.size(); ++i) {
    keys[i] = std::exchange(keys_[i], {.type = keys_[i].type});
  }
  size_ = 0;
  std::ranges::fill(slots_, Slot());
  small_ids_.clear();
  return keys;
}

template <class Visit>
void KeyTable::probe_all(std::span<const std::uint64_t> hashes, Visit visit) const {
  for (std::size_t row = 0; row < hashes.size(); ++row) {
    const std::size_t mask = slots_.size() - 1;
    __builtin_prefetch(&slots_[hashes[std::min(row + kPrefetchRows, hashes.size() - 1)] & mask]);
    std::size_t at = hashes[row] & mask;
    while (slots_[at].hash != hashes[row] && slots_[at].id != kAbsent) at = (at + 1) & mask;
    visit(row, at);
  }
}

std::vector<std::uint32_t> KeyTable::find_impostors(Rows keys, Indices ids) const {
  std::vector<std::uint32_t> rows;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const Column& cells = *keys[i];
    const Column& known = keys_[i];
    const auto check = [&](auto same) { find_unlike(cells, known, ids, rows, same); };
    if (cells.type == ColumnType::kString) {
      check([&](auto row, auto id) { return cells.text(row) == known.text(id); });
    } else if (keys.size() == 1) {
      // The hash of a lone number is as good as the number.
      if (!cells.valid.empty() || !known.valid.empty()) check([](auto, auto) { return true; });
    } else if (cells.type == ColumnType::kFloat64) {
      check([&](auto row, auto id) {
        return float_word(cells.floats[row]) == float_word(known.floats[id]);
      });
    } else {
      check([&](auto row, auto id) { return cells.ints[row] == known.ints[id]; });
    }
  }
  return rows;
}

std::size_t KeyTable::locate(Rows keys, std::size_t row, std::uint64_t hash) const {
  const std::size_t mask = slots_.size() - 1;
  for (std::size_t at = hash & mask;; at = (at + 1) & mask) {
    const Slot& slot = slots_[at];
    if (slot.id == kAbsent) return at;
    if (slot.hash != hash) continue;
    std::size_t same = 0;
    while (same < keys.size() && same_cell(*keys[same], row, keys_[same], slot.id)) ++same;
    if (same == keys.size()) return at;
  }
}

inline std::uint32_t KeyTable::occupy(std::size_t slot, std::uint64_t hash) {
  const auto id = static_cast<std::uint32_t>(size_++);
  slots_[slot] = {hash, id};
  if (size_ < kSparseKeys || size_ * 2 > slots_.size()) reserve(size_);
  return id;
}

std::uint32_t KeyTable::find_or_add(Rows keys, std::size_t row) {
  const std::size_t slot = locate(keys, row, hashes_[row]);
  if (slots_[slot].id != kAbsent) return slots_[slot].id;
  const std::array picked = {static_cast<std::uint32_t>(row)};
  append_picked(keys_, keys, picked);
  return occupy(slot, hashes_[row]);
}

bool KeyTable::pack_small_ints(Rows keys, std::vector<std::uint32_t>& codes) {
  int total_bits = 0;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const Column& key = *keys[i];
    if (key.type == ColumnType::kString || key.type == ColumnType::kFloat64) return false;
    const std::uint64_t ones = with_wide_vectors([values = std::span(key.ints)] {
      std::uint64_t all = 0;
      for (const std::int64_t value : values) all |= static_cast<std::uint64_t>(value);
      return all;
    });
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
    const int bits = small_bits_[i];
    with_wide_vectors([=, all = std::span(codes)] {
      std::uint32_t* __restrict code = all.data();
      for (std::size_t row = 0; row < all.size(); ++row) {
        const auto part = static_cast<std::uint32_t>(values[row]) + 1;
        code[row] =
            code[row] << bits | (valid == nullptr ? part : part & -std::uint32_t{valid[row]});
      }
    });
  }
  return true;
}

void KeyTable::insert(Rows keys, std::vector<std::uint32_t>& ids) {
  ids.resize(row_count(keys));
  if (pack_small_ints(keys, ids)) {
    hashes_.clear();
    std::uint32_t* const known = small_ids_.data();
#pragma GCC unroll 4
    for (std::uint32_t& code : ids) {
      if (known[code] == kAbsent) [[unlikely]] {
        if (hashes_.empty()) hash_keys(keys, seed_, hashes_);
        known[code] = find_or_add(keys, static_cast<std::size_t>(&code - ids.data()));
      }
      code = known[code];
    }
    return;
  }
  hash_keys(keys, seed_, hashes_);
  new_rows_.clear();
  probe_all(hashes_, [&](std::size_t row, std::size_t slot) {
    ids[row] = slots_[slot].id;
    if (ids[row] != kAbsent) return;
    ids[row] = occupy(slot, hashes_[row]);
    new_rows_.push_back(static_cast<std::uint32_t>(row));
  });
  append_picked(keys_, keys, new_rows_);
  if (new_rows_.size() == ids.size()) return;
  for (const std::uint32_t row : find_impostors(keys, ids)) ids[row] = find_or_add(keys, row);
}

void KeyTable::find(Rows keys, std::vector<std::uint32_t>& ids) const {
  ids.resize(row_count(keys));
  std::vector<std::uint64_t> hashes;
  hash_keys(keys, seed_, hashes);
  probe_all(hashes, [&](std::size_t row, std::size_t slot) { ids[row] = slots_[slot].id; });
  for (const std::uint32_t row : find_impostors(keys, ids)) {
    ids[row] = slots_[locate(keys, row, hashes[row])].id;
  }
}

}  // namespace farheap::agents
