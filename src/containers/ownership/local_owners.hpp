// The owners of shared objects that the stored counts leave out. There is one table for each
// opening of a heap. Thread-safe.
//
// A reader that shares an object for a moment thus writes nothing to the pool, and a crash in that
// moment leaks nothing. Claims are alike, so any claim that ends may take one of these with it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <mutex>
#include <utility>

#include "base/spin_lock.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/object_id.hpp"

namespace farheap::containers {

class LocalOwners {
 public:
  explicit LocalOwners(detail::Opening opening) : opening_(opening) {}

  std::uint64_t count(ObjectId object) {
    Shard& shard = shard_of(object);
    const std::lock_guard lock(shard.lock);
    const auto found = shard.owners.find(key_of(object));
    return found == shard.owners.end() ? 0 : found->second;
  }
  /// The caller must hold the object's stored count, so that the last owner cannot go meanwhile.
  void add(ObjectId object) {
    Shard& shard = shard_of(object);
    const std::lock_guard lock(shard.lock);
    ++shard.owners[key_of(object)];
    detail::count_unstored_claims(object, opening_, -1);  // A close forgets it at no loss.
  }
  /// False if there is none.
  bool try_remove(ObjectId object) {
    Shard& shard = shard_of(object);
    const std::lock_guard lock(shard.lock);
    const auto found = shard.owners.find(key_of(object));
    if (found == shard.owners.end()) return false;
    if (--found->second == 0) shard.owners.erase(found);
    detail::count_unstored_claims(object, opening_, 1);
    return true;
  }

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;
  struct alignas(kCacheLineBytes) Shard {
    SpinLock lock;
    absl::flat_hash_map<Key, std::uint64_t> owners;
  };

  static Key key_of(ObjectId object) { return {object.heap, object.number}; }
  Shard& shard_of(ObjectId object) { return shards_[object.number % shards_.size()]; }

  const detail::Opening opening_;
  std::array<Shard, 31> shards_;
};

}  // namespace farheap::containers
