// The objects of one container in one shard, merged by version.
//
// Any thread inside its lane may call any method. Only changes take the table's lock.
//
// The index keeps the top of each position apart from the key. The hashes that share it are a
// *cell*. An object whose key does not hash to its cell is a *stray*: the key is corrupt, and may
// have been any of that cell. So it hides the cell's older objects from reads, and keeps its newer
// tombstones from being forgotten. table_strays.cpp deals with them.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <mutex>
#include <new>
#include <optional>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "server/store/corrected.hpp"
#include "server/store/index.hpp"
#include "server/store/lookup.hpp"
#include "server/store/store.hpp"

namespace farheap::server {

/// The hashes of one shard, and how to stretch them over all 64 bits.
struct HashRange {
  std::uint64_t first = 0;
  std::uint64_t last = UINT64_MAX;

  static HashRange of_shard(protocol::ShardIndex shard, std::uint32_t shard_count);

  bool contains(std::uint64_t hash) const { return hash - first <= last - first; }
  int stretch() const { return std::countl_zero(last - first); }
  /// The number of the hash's cell, and the hashes of a cell.
  std::uint32_t cell_of(std::uint64_t hash) const {
    return ((hash - first) << stretch()) >> Leaf::kOffsetBits;
  }
  HashRange cell(std::uint32_t number) const;
};

struct HashedObject {
  std::uint64_t hash;
  const Object* object;
  /// Then `hash` is one of its cell, at which `find` gives it for its corrupt key.
  bool stray = false;
};

class Table {
 public:
  enum class Outcome : std::uint8_t { kSuperseded, kApplied, kTooManyCollisions };

  struct Change {
    Outcome outcome = Outcome::kSuperseded;
    std::int64_t footprint_bytes = 0;
    /// What the table held under the key, if anything.
    Object* old = nullptr;
    /// Set if a value has replaced one that was in memory.
    std::optional<std::uint32_t> old_value_bytes;
  };

  /// Holds the lock for a run of writes. Taking it drains the CPU's store buffer, so do it seldom.
  class Writer {
   public:
    explicit Writer(Table& table) : table_(table), hold_(table.lock_) {}
    /// The caller must retire the object that it replaces.
    Change merge(Lane& lane, const Write& write, bool force) {
      return table_.merge_locked(lane, write, force);
    }
    /// Overwrites in place, after a call of `keep(Object&)`, if the key has an older value of that
    /// size and nobody can be reading it. Returns whether it did.
    template <class Keep>
    [[gnu::always_inline]] bool overwrite(const Write& write, Keep&& keep) {
      Object* object = table_.store_.has_one_lane() ? table_.find_older(write) : nullptr;
      if (object == nullptr) return false;
      const Object::Header was = object->header();
      if (was.value_bytes != write.value.size() || was.chained() || was.erased || was.spilled ||
          write.erased) {
        return false;
      }
      keep(*object);
      object->overwrite(write);
      table_.note_version(write.version);
      return true;
    }

   private:
    Table& table_;
    std::lock_guard<SpinLock> hold_;
  };

  /// It lies in the store's own memory.
  static std::unique_ptr<Table> make(Store& store, std::uint64_t seed, HashRange range);
  static void operator delete(Table* table,
                              std::destroying_delete_t /*tag*/);  // NOLINT(*-overloads)
  /// Leaves its slots behind: a table that dies before its store goes through `Lane::discard`.
  ~Table();
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;

  // These two are for `look_up`.
  const Index& index() const { return index_; }
  Index::Descent descent_to(std::uint64_t hash) const {
    return index_.descent_to(position_of(hash));
  }

  /// Finds tombstones too.
  const Object* find(std::uint64_t hash, std::string_view key) const {
    return search(index_.place_of(position_of(hash)), key).object;
  }

  /// For a read. It gives a stray of the key's cell instead if that may be the key's newest write,
  /// unless the key is absent either way. Even a stray that is a tombstone then means "corrupt".
  const Object* find_or_stray(std::uint64_t hash, std::string_view key) const {
    const Found found = search(index_.place_of(position_of(hash)), key);
    return found.near_miss || has_had_strays() ? look_among_strays(hash, key) : found.object;
  }
  /// Whether it is a stray without which the live keys of its cell cannot be listed.
  bool blocks_listing(const HashedObject& found) const {
    return found.stray && (!found.object->erased() || hides_live_object(found));
  }
  /// Gives this key back to a stray that has its checksum or `version`. Returns whether it did.
  bool restore_key(Lane& lane, std::uint64_t hash, std::string_view key,
                   std::optional<protocol::Version> version = {});
  /// The same for whichever key is one bit away from the stray's.
  bool guess_key(Lane& lane, const HashedObject& stray);
  /// Takes over another copy's stray. `write.hash` is one of its cell.
  Change add_stray(Lane& lane, const Write& write);
  /// Whether a stray may be left whose key has been written again, and so is counted twice.
  bool has_had_strays() const { return has_had_strays_.load(std::memory_order_acquire); }

  /// Applies the write if it is newer than what the table holds, or a sound copy of a corrupt
  /// object, or with `force`.
  Change merge(Lane& lane, const Write& write, bool force = false);
  /// Removes the key's tombstone if that is no newer than `version`, and may have erased no stray.
  void forget(Lane& lane, std::uint64_t hash, std::string_view key, protocol::Version version);
  /// Removes the key's object or tombstone, and leaves no trace of it.
  void remove(Lane& lane, std::uint64_t hash, std::string_view key);

  /// Lists up to about 50 objects and tombstones, from `from_hash` on, in order. Returns the hash
  /// to go on from. An object that is present throughout a scan is listed exactly once. The
  /// strays of `from_hash`'s cell are all listed, and so may have a lower hash.
  std::optional<std::uint64_t> scan(std::uint64_t from_hash, std::vector<HashedObject>& out) const;
  /// All of a short stretch, such as a cell.
  std::vector<HashedObject> list(HashRange hashes) const;
  /// Loads into the cache what a scan would wait for, and calls `give_way` every few microseconds.
  void warm_up_scan(std::uint64_t from_hash, absl::FunctionRef<void()> give_way) const;

  // These three are for a store with flash, and are in table_flash.cpp.
  struct Residence {
    std::uint64_t spillable_bytes = 0;
    std::uint64_t stubs = 0;
    std::uint64_t small_values = 0;  // They spill only in need.
  };
  Residence residence();
  /// A scan for the few objects that suit. It leaves out strays, and reads little of the others.
  std::optional<std::uint64_t> pick(std::uint64_t from_hash,
                                    absl::FunctionRef<bool(const Object&)> suits,
                                    std::vector<HashedObject>& out) const;
  /// Replaces the key's object with a twin, if one is made, which has its value in another place.
  void exchange(Lane& lane, std::uint64_t hash, std::string_view key,
                absl::FunctionRef<Object*(const Object&, TableId)> make_twin);

  std::uint64_t hash_of(std::string_view key) const {
    return protocol::key_hash(corrected_by(seed_checks_, seed_), key);
  }
  std::uint64_t live_count() const { return live_.load(); }
  std::uint64_t tombstone_count() const { return tombstones_.load(); }
  bool empty() const { return live_count() + tombstone_count() == 0; }
  /// Of all that it has ever taken. For the one thread that merges.
  protocol::Version newest() const { return {newest_epoch_, newest_number_}; }
  std::uint64_t footprint() const { return footprint_.load(std::memory_order_relaxed); }

 private:
  friend class Lane;

  struct Found {
    Leaf::Entry* entry = nullptr;
    Object* object = nullptr;
    /// With no entry: whether another key's had the same tag.
    bool near_miss = false;
  };

  Table(Store& store, std::uint64_t seed, HashRange range);

  HashRange range() const {
    return {first_hash_top_.load() << 32, (last_hash_top_.load() << 32) | UINT32_MAX};
  }
  std::uint64_t position_of(std::uint64_t hash) const {
    const HashRange hashes = range();
    return (hash - hashes.first) << hashes.stretch();
  }
  Found search(const Index::Place& place, std::string_view key) const {
    Object* match = nullptr;
    Leaf::Entry* entry = index_.probe(place, [&](Object* object) {
      match = object;
      return are_same_key(object->key(), key);
    });
    return entry != nullptr ? Found{entry, match} : Found{.near_miss = match != nullptr};
  }
  std::optional<Index::Place> make_room(Lane& lane, std::uint64_t position);
  /// The key's older object, if the write's lookup still leads to it.
  [[gnu::always_inline]] Object* find_older(const Write& write) const {
    FARHEAP_CHECK(!closed_ && range().contains(write.hash));
    const Lookup* lookup = write.lookup;
    if (lookup == nullptr || lookup->table != this || lookup->entry == nullptr ||
        !Index::is_current(lookup->place)) {
      return nullptr;
    }
    Object* old = index_.object_at(lookup->place, *lookup->entry);
    if (old == nullptr) return nullptr;
    const Object::Header was = old->header();
    return write.version > was.version && are_same_key(old->key(was), write.key) ? old : nullptr;
  }
  [[gnu::always_inline]] Change merge_locked(Lane& lane, const Write& write, bool force) {
    Object* old = find_older(write);
    if (old == nullptr) return search_and_merge(lane, write, force);
    return replace(lane, write, write.lookup->place, {write.lookup->entry, old}, old->header());
  }
  [[gnu::always_inline]] Change replace(Lane& lane, const Write& write, const Index::Place& place,
                                        Found old, const Object::Header& was) {
    const Object* object = Object::make(lane, id_, write);
    index_.replace(place, *old.entry, object);
    if (lane.flash() != nullptr) [[unlikely]] {
      count_residence(lane, was, -1);
      count_residence(lane, object->header(), 1);
    }
    note_version(write.version);
    const auto growth = static_cast<std::int64_t>(write.footprint() - was.footprint());
    footprint_.store(footprint() + growth, std::memory_order_relaxed);
    if (!write.erased && !was.erased && !was.spilled)
      return {Outcome::kApplied, growth, old.object, was.value_bytes};
    count(write.erased, 1);
    count(was.erased, -1);
    return {Outcome::kApplied, growth, old.object};
  }
  Change search_and_merge(Lane& lane, const Write& write, bool force);
  Change insert(Lane& lane, const Write& write, std::uint64_t position);
  /// Makes and counts an object that is about to join the index.
  const Object* make_new(Lane& lane, const Write& write);
  void remove_locked(Lane& lane, std::uint64_t hash, Found found);
  void note_version(protocol::Version version) {
    if (version <= newest()) return;
    newest_epoch_ = static_cast<std::uint32_t>(version.owner_epoch);
    newest_number_ = version.number;
  }
  void count(bool erased, std::int64_t sign);
  void count_out(Lane& lane, const Object& object);
  void count_residence(Lane& lane, const Object::Header& is, std::int64_t sign);

  // In table_strays.cpp.
  bool may_be_stray(const Found& found) const {
    return found.object == nullptr && (found.near_miss || has_had_strays());
  }
  bool is_stray(std::uint64_t key_hash, std::uint64_t position) const {
    return !range().contains(key_hash) ||
           range().cell_of(key_hash) != position >> Leaf::kOffsetBits;
  }
  Found find_stray(std::uint64_t position, absl::FunctionRef<bool(const Object&)> suits) const;
  const Object* look_among_strays(std::uint64_t hash, std::string_view key) const;
  bool hides_live_object(const HashedObject& stray) const;
  bool may_have_erased_stray(std::uint64_t hash, const Object& tombstone) const;
  bool restore_key_locked(Lane& lane, std::uint64_t hash, std::string_view key,
                          std::optional<protocol::Version> version);
  /// Where the object goes when the index needs more of its position than its entry has.
  std::uint64_t full_position(const Index::Placed& placed);

  /// Moves the slot if it is in use here, and returns its size if so.
  std::size_t move(Lane& lane, Slot* slot);
  /// Stops compaction from moving the table's slots.
  void close();
  /// Retires about `limit` objects of a closed table. Returns true when none is left.
  bool dismantle(Lane& lane, std::size_t limit);

  // What a read needs fills the first cache line.
  const Corrected<std::uint64_t> first_hash_top_;  // A shard starts at a multiple of 2^32.
  const Corrected<std::uint64_t> last_hash_top_;
  std::atomic<bool> has_had_strays_{false};
  const std::uint8_t seed_checks_;
  const TableId id_;
  Index index_;
  const std::uint64_t seed_;

  // On a line of its own, so that writes do not evict what other cores read.
  alignas(kCacheLineBytes) SpinLock lock_;
  bool closed_ = false;
  std::uint16_t dismantled_in_leaf_ = 0;
  std::uint32_t newest_epoch_ = 0;
  std::uint64_t newest_number_ = 0;
  Store& store_;
  struct FlashCounts {  // They only guide the spiller, so they may wrap.
    std::uint32_t stubs;
    std::uint32_t small_values;
  };
  union {
    FlashCounts flash_counts_{0, 0};
    std::uint64_t dismantled_to_;  // Once it is closed.
  };
  std::uint64_t spillable_bytes_ = 0;
  Corrected<std::uint64_t> live_;
  Corrected<std::uint64_t> tombstones_;
  std::atomic<std::uint64_t> footprint_{0};
};

}  // namespace farheap::server
