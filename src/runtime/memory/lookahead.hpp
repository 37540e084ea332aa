// The fetches that one task or thread started with its last prefetch, in order.
//
// All of it is a hint: for waiting once for the lot, and for loading them into this core's cache
// together.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

/// The part of a fetch that its waiters poll.
class FetchEnd {
 public:
  std::uint32_t generation() const { return generation_.load(); }
  const std::atomic<std::uint32_t>& word() const { return generation_; }
  bool has_come_since(std::uint32_t earlier) const {
    return generation_.load(std::memory_order_acquire) != earlier;
  }
  Whereabouts whereabouts() const {
    return {entry_.load(std::memory_order_relaxed), bytes_.load(std::memory_order_relaxed)};
  }

  /// Sends waiters back to the index. Two who race may count once, which is as good.
  void announce(Whereabouts whereabouts = {}) {
    entry_.store(whereabouts.entry, std::memory_order_relaxed);
    bytes_.store(whereabouts.bytes, std::memory_order_relaxed);
    add_unshared<std::uint32_t>(generation_, 1);
  }

 private:
  std::atomic<std::uint32_t> generation_{0};
  std::atomic<std::uint32_t> bytes_{0};
  std::atomic<const Entry*> entry_{nullptr};
};

class Lookahead {
 public:
  struct Fetching {
    bool has_ended() const { return end->has_come_since(generation); }

    std::uint64_t hash;
    const FetchEnd* end;
    std::uint32_t generation;
    /// The reader's lane that brings it.
    std::uint8_t lane;
  };

  void clear() { fetching_.clear(); }
  /// `pool` tells whose fetches these are, because a thread may outlive a runtime.
  void add(std::uint64_t pool, const Fetching& fetching) {
    if (std::exchange(pool_, pool) != pool) clear();
    fetching_.push_back(fetching);
  }
  /// The fetch with this hash and those after it, or none.
  std::span<const Fetching> from(std::uint64_t pool, std::uint64_t hash) const {
    if (pool != pool_) return {};
    return {std::ranges::find(fetching_, hash, &Fetching::hash), fetching_.end()};
  }
  std::span<const Fetching> all(std::uint64_t pool) const {
    return pool == pool_ ? std::span<const Fetching>(fetching_) : std::span<const Fetching>();
  }

 private:
  std::uint64_t pool_ = 0;
  std::vector<Fetching> fetching_;
};

}  // namespace farheap::runtime
