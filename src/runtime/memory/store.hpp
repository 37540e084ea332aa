// Everything that is resident in one runtime, and the steps that change several parts of it at
// once.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "protocol/object.hpp"
#include "runtime/memory/admission.hpp"
#include "runtime/memory/arena.hpp"
#include "runtime/memory/awaited_keys.hpp"
#include "runtime/memory/dirty_map.hpp"
#include "runtime/memory/evicted_keys.hpp"
#include "runtime/memory/index.hpp"
#include "runtime/memory/log.hpp"

namespace farheap::runtime {

struct Resident {
  Entry* entry;
  std::uint64_t hash;
};

struct Leaver : Resident {
  /// It may skip probation if it comes back soon.
  bool is_remembered;
  /// It only held the place of an object that stayed in the pool.
  bool was_unread = false;
};

/// What eviction needs of the container that an entry belongs to. The caller has the entry pinned.
class EntryOwner {
 public:
  virtual ~EntryOwner() = default;

  /// Queues dirty entries of this owner's group for the pool, unless too much is queued already and
  /// they were not `admitted` beforehand. False if any is left, as behind a thread that has
  /// stopped.
  virtual bool try_save(std::span<const Resident> dirty, bool admitted) = 0;
  /// Whether the entry's last copy is on both servers.
  virtual bool is_saved(const Resident& resident) const = 0;
  /// Whether a key's shard lags far behind most others, as when one of its servers has stopped.
  virtual bool is_stalled(std::uint64_t /*hash*/) const { return false; }
  /// Entries of one of its spaces are about to leave the index.
  virtual void on_leaving(std::span<const Leaver> leavers) = 0;
  /// They have left. The owner may end as soon as this returns.
  virtual void on_dropped(std::size_t count) = 0;
  /// Whether a barrier is under way that has yet to reach this dirty entry.
  virtual bool is_awaited(const Entry& entry) const = 0;
  /// Such an entry has moved, perhaps to where the barrier has already been.
  virtual void on_awaited_moved(std::string_view key) = 0;
};

class Store {
 public:
  /// `on_pressure` is called whenever memory is taken.
  Store(std::size_t budget_bytes, std::function<void()> on_pressure, std::size_t partitions = 1);
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  ~Store();

  /// `group` tells whose an entry is without touching its owner. Remove a space's entries first.
  SpaceIndex add_space(EntryOwner& owner, const void* group, std::uint64_t seed);
  void remove_space(SpaceIndex space);
  void hand_over_space(SpaceIndex space, EntryOwner& owner, const void* group) {
    spaces()[space].group = group;
    spaces()[space].owner = &owner;
  }
  EntryOwner& owner_of(const Entry& entry) const { return *spaces()[entry.space()].owner.load(); }
  const void* group_of(SpaceIndex space) const { return spaces()[space].group.load(); }
  const void* group_of(const Entry& entry) const { return group_of(entry.space()); }
  std::uint64_t hash_of(SpaceIndex space, std::string_view key) const {
    const std::uint64_t seed = spaces()[space].seed.load();
    // Most keys are 8 bytes. With that known, hashing comes to a few instructions.
    return key.size() == sizeof seed ? protocol::key_hash(seed, {key.data(), sizeof seed})
                                     : protocol::key_hash(seed, key);
  }
  std::uint64_t hash_of(const Entry& entry) const { return hash_of(entry.space(), entry.key()); }
  EvictedKeys::Record& record_of(SpaceIndex space) const { return spaces()[space].evictions; }

  /// Like `Index::protect`, but a null result is certain.
  Entry* protect_surely(std::uint64_t hash, SpaceIndex space, std::string_view key,
                        HazardSlot& hazard);
  /// Puts `fresh` in the place of `old`, with its state. Both are write-locked, and `fresh` stays
  /// so. If read pins show `old`, it becomes a snapshot.
  void supersede(Entry& old, Entry& fresh, std::uint64_t hash, bool has_readers = false);
  /// Removes write-locked entries.
  void drop(std::span<const Leaver> leavers);
  void drop(Entry& entry, std::uint64_t hash, bool is_remembered = false) {
    const Leaver only{{&entry, hash}, is_remembered};
    drop({&only, 1});
  }
  /// Gives up an entry that never reached the index.
  static void discard(Entry& entry) { entry.state.store(State::kDead, std::memory_order_release); }

  Arena arena;
  Log log;
  Index index;
  DirtyMap dirty;
  EvictedKeys evicted{arena};
  AwaitedKeys awaited;
  Admission admission;

 private:
  struct SpaceRow {
    std::atomic<std::uint64_t> seed;
    std::atomic<EntryOwner*> owner;
    std::atomic<const void*> group;
    EvictedKeys::Record evictions;
  };

  SpaceRow* spaces() const { return reinterpret_cast<SpaceRow*>(space_rows_.data()); }

  Mapping space_rows_;
  OpenRange open_rows_{space_rows_};
  std::mutex spaces_mutex_;
  SpaceIndex next_space_ = 1;
  std::vector<SpaceIndex> free_spaces_;
};

}  // namespace farheap::runtime
