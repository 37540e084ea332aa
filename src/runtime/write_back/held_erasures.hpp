// The erasures that wait for a heap's next barrier, in lanes so that threads share no lock.
// Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <utility>

#include "base/spin_lock.hpp"
#include "runtime/write_back/object_list.hpp"

namespace farheap::runtime {

class HeldErasures {
 public:
  explicit HeldErasures(Arena& arena) : account_(arena) {
    for (std::uint32_t lane = 0; lane < kLanes; ++lane) lanes_.emplace_back(account_);
  }

  std::uint32_t next_serial(std::uint32_t thread) {
    return lanes_[thread % kLanes].serials.fetch_add(kLanes, std::memory_order_relaxed) +
           (thread % kLanes);
  }
  void add(ListedObject erasure, std::uint32_t thread) {
    Lane& lane = lanes_[thread % kLanes];
    const std::lock_guard lock(lane.lock);
    lane.erasures.push(std::move(erasure));
  }
  /// The result ends with an empty list, for the caller to add to.
  std::deque<ObjectList> take() {
    std::deque<ObjectList> taken;
    taken.emplace_back(account_);
    for (Lane& lane : lanes_) {
      {
        const std::lock_guard lock(lane.lock);
        lane.erasures.swap(taken.back());
      }
      if (!taken.back().empty()) taken.emplace_back(account_);
    }
    return taken;
  }
  ListedBytes& account() { return account_; }
  /// Those that were taken count for as long as they are in their lists.
  std::int64_t bytes() const { return account_.total(); }

 private:
  static constexpr std::uint32_t kLanes = 16;

  struct alignas(kCacheLineBytes) Lane {
    explicit Lane(ListedBytes& account) : erasures(account) {}

    SpinLock lock;
    std::atomic<std::uint32_t> serials{0};
    ObjectList erasures;
  };

  alignas(kCacheLineBytes) ListedBytes account_;
  alignas(kCacheLineBytes) std::deque<Lane> lanes_;
};

}  // namespace farheap::runtime
