// The owners of one heap's shared objects that the stored counts leave out. Thread-safe.
//
// A reader that shares an object for a moment thus writes nothing to the pool, and a crash in that
// moment leaks nothing. Claims are alike, so any claim that ends may take one of these with it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <mutex>

#include "base/spin_lock.hpp"

namespace farheap::containers {

class LocalOwners {
 public:
  std::uint64_t count(std::uint64_t object) {
    Shard& shard = shard_of(object);
    const std::lock_guard lock(shard.lock);
    const auto found = shard.owners.find(object);
    return found == shard.owners.end() ? 0 : found->second;
  }
  /// The caller must hold the object's stored count, so that the last owner cannot go meanwhile.
  void add(std::uint64_t object) {
    Shard& shard = shard_of(object);
    const std::lock_guard lock(shard.lock);
    ++shard.owners[object];
  }
  /// False if there is none.
  bool try_remove(std::uint64_t object) {
    Shard& shard = shard_of(object);
    const std::lock_guard lock(shard.lock);
    const auto found = shard.owners.find(object);
    if (found == shard.owners.end()) return false;
    if (--found->second == 0) shard.owners.erase(found);
    return true;
  }

  /// An object loses its count before it goes. In between, no owner may be added.
  void set_being_freed(std::uint64_t object, bool being_freed) {
    Shard& shard = shard_of(object);
    const std::lock_guard lock(shard.lock);
    being_freed ? void(shard.being_freed.insert(object)) : void(shard.being_freed.erase(object));
  }
  bool is_being_freed(std::uint64_t object) {
    Shard& shard = shard_of(object);
    const std::lock_guard lock(shard.lock);
    return shard.being_freed.contains(object);
  }

 private:
  struct alignas(kCacheLineBytes) Shard {
    SpinLock lock;
    absl::flat_hash_map<std::uint64_t, std::uint64_t> owners;
    absl::flat_hash_set<std::uint64_t> being_freed;
  };

  Shard& shard_of(std::uint64_t object) { return shards_[object % shards_.size()]; }

  std::array<Shard, 31> shards_;
};

}  // namespace farheap::containers
