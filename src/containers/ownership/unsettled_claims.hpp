// The objects of one heap that have more owners than claims, or may turn out to.
//
// - A claim that is *moving* has left a value whose write is still open. That value may get it
//   back, and its saved copy still has it. So the end of an object's last claim waits here.
// - An *extra* owner is a field that has no claim of its own. The next last claim to end takes its
//   place, and frees nothing. A unique field never reads its object's count, so if the object has
//   been shared too, each unique field must have an extra owner to stand for it. No shared claim
//   takes that away, since a copy could still add to the count.
// - A free may wait for the pool. Once it has begun, its object gets no new owner.
//
// This is local memory, so such objects must be marked as well (owner_marks.hpp). Thread-safe, and
// it never waits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/detail/claims.hpp"

namespace farheap::containers {

class UnsettledClaims {
 public:
  void open_move(std::uint64_t object);
  /// The last to close adds the claims that have waited to `to_end`.
  void close_move(std::uint64_t object, std::vector<detail::Claim>& to_end);

  /// False if the object is being freed.
  bool try_add_extra(const detail::Claim& claim);
  std::uint32_t extras(std::uint64_t object);
  /// Whether it has an extra owner that its count may take over.
  bool has_extra_to_count(std::uint64_t object);
  /// Call it once the object's count or a lasting mark covers that many.
  void remove_extras(std::uint64_t object, std::uint32_t count);

  bool has(std::uint64_t object);
  /// For a claim whose end would free its object. False if nothing here prevents that.
  bool try_absorb(const detail::Claim& claim);
  /// The same, but if nothing does, it calls `free`.
  void absorb_or_free(const detail::Claim& claim, FunctionRef<void()> free);
  bool is_being_freed(std::uint64_t object);

 private:
  struct Object {
    std::uint32_t open_moves = 0;
    std::uint32_t extras = 0;
    std::uint32_t frees = 0;
    bool has_unique_extra = false;
    std::vector<detail::Claim> waiting;

    bool try_absorb(const detail::Claim& claim);
  };
  struct alignas(kCacheLineBytes) Shard {
    SpinLock lock;
    std::atomic<bool> has_any{false};
    absl::flat_hash_map<std::uint64_t, Object> objects;
  };

  Shard& shard_of(std::uint64_t object) { return shards_[object % shards_.size()]; }
  /// Calls `change(Object&)` under the lock, and keeps the entry only if it says something.
  template <class Change>
  void update(std::uint64_t object, Change change);

  std::array<Shard, 31> shards_;
};

}  // namespace farheap::containers
