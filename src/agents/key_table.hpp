// Numbers the distinct keys of a stream of rows 0, 1, 2..., for group-by and for join.
//
// A key is one or more columns. Two nulls are the same key, and so are 0.0 and -0.0.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "agents/columns.hpp"

namespace farheap::agents {

/// Equal keys hash equally under one seed, and independently under another.
void hash_keys(Rows keys, std::uint64_t seed, std::vector<std::uint64_t>& hashes);

class KeyTable {
 public:
  static constexpr std::uint32_t kAbsent = UINT32_MAX;

  explicit KeyTable(const Types& types);

  /// Gives each row's number, adding the keys that are new.
  void insert(Rows keys, std::vector<std::uint32_t>& ids);
  /// Gives each row's number, or `kAbsent`. Any number of threads may call it at once.
  void find(Rows keys, std::vector<std::uint32_t>& ids) const;

  /// Row i is key number i.
  const Columns& keys() const { return keys_; }
  std::size_t size() const { return size_; }
  std::size_t memory_bytes() const { return decoded_bytes(keys_) + slots_.size() * sizeof(Slot); }

 private:
  struct Slot {
    std::uint64_t hash = 0;
    std::uint32_t id = kAbsent;
  };

  bool hash_is_key(Rows keys) const;
  std::size_t locate(Rows keys, std::size_t row, std::uint64_t hash, bool hash_is_key) const;
  std::uint32_t add(Rows keys, std::size_t row, std::uint64_t hash, std::size_t slot);
  std::uint32_t find_or_add(Rows keys, std::size_t row, bool hash_is_key);
  void prefetch_slot(const std::vector<std::uint64_t>& hashes, std::size_t row) const;
  /// Gives each row an index into `small_ids_`, if its keys together take few enough bits.
  bool pack_small_ints(Rows keys, std::vector<std::uint32_t>& codes);

  Columns keys_;
  std::size_t size_ = 0;
  std::uint64_t seed_;
  std::vector<Slot> slots_;  // Linear probing, at most half full.
  std::vector<std::uint64_t> hashes_;
  /// A direct cache of the numbers of keys that are small integers, as categories and hours are.
  std::vector<int> small_bits_;
  std::vector<std::uint32_t> small_ids_;
};

}  // namespace farheap::agents
