// Numbers the distinct keys of a stream of rows 0, 1, 2..., for group-by and for join.
//
// A key is one or more columns. Two nulls are the same key, and so are 0.0 and -0.0.
// Rows are numbered by their hashes alone, and then checked against the keys a column at a time, so
// that in neither loop does one cache miss wait for another.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "agents/columns.hpp"

namespace farheap::agents {

/// Unknown to tenants, who could otherwise store keys that all collide on a server.
std::uint64_t secret_seed();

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

  /// Makes room for this many keys in all.
  void reserve(std::size_t keys);
  /// Gives the keys, of which row i is number i, and leaves none. The slots stay, for the next.
  Columns take_keys();

  std::size_t size() const { return size_; }
  /// Counts the slots that this many keys need on average, and not those left from earlier ones.
  std::size_t memory_bytes() const { return decoded_bytes(keys_) + size_ * 3 * sizeof(Slot); }

 private:
  struct Slot {
    std::uint64_t hash = 0;
    std::uint32_t id = kAbsent;
  };

  /// Calls `visit(row, slot)` with the first slot that is empty or has the row's hash.
  template <class Visit>
  void probe_all(std::span<const std::uint64_t> hashes, Visit visit) const;
  /// The rows whose number is that of another key with the same hash. There are almost never any.
  std::vector<std::uint32_t> find_impostors(Rows keys, Indices ids) const;
  /// The slot that has this very key, or else the empty one where it belongs.
  std::size_t locate(Rows keys, std::size_t row, std::uint64_t hash) const;
  std::uint32_t occupy(std::size_t slot, std::uint64_t hash);
  std::uint32_t find_or_add(Rows keys, std::size_t row);
  /// Gives each row an index into `small_ids_`, if its keys together take few enough bits.
  bool pack_small_ints(Rows keys, std::vector<std::uint32_t>& codes);

  Columns keys_;
  std::size_t size_ = 0;
  std::uint64_t seed_;
  std::vector<Slot> slots_;  // Linear probing, at most half full.
  std::vector<std::uint64_t> hashes_;
  std::vector<std::uint32_t> new_rows_;
  /// A direct cache of the numbers of keys that are small integers, as categories and hours are.
  std::vector<int> small_bits_;
  std::vector<std::uint32_t> small_ids_;
};

}  // namespace farheap::agents
