// The erasures that wait for a heap's next barrier, in lanes so that threads share no lock.
// Thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "base/spin_lock.hpp"

namespace farheap::runtime {

class Space;

/// An object that a barrier finds by its key.
struct ListedObject {
  Space* space;
  std::string key;
  std::uint32_t serial = 0;
};

class HeldErasures {
 public:
  /// Tells an erasure from others of the same key.
  std::uint32_t next_serial(std::uint32_t thread) {
    return lanes_[thread % kLanes].serials.fetch_add(kLanes, std::memory_order_relaxed) +
           (thread % kLanes);
  }
  void add(ListedObject erasure, std::uint32_t thread) {
    Lane& lane = lanes_[thread % kLanes];
    const std::lock_guard lock(lane.lock);
    if (lane.erasures.size() % kCountStep == 0) count_ += kCountStep;
    lane.erasures.push_back(std::move(erasure));
  }
  /// Appends all to `taken`. They still count, until the result is passed to `forget`.
  std::size_t take(std::vector<ListedObject>& taken) {
    std::size_t counted = 0;
    for (Lane& lane : lanes_) {
      std::unique_lock lock(lane.lock);
      std::vector<ListedObject> erasures = std::exchange(lane.erasures, {});
      lock.unlock();
      counted += (erasures.size() + kCountStep - 1) / kCountStep * kCountStep;
      std::ranges::move(erasures, std::back_inserter(taken));
    }
    return counted;
  }
  void forget(std::size_t counted) { count_ -= counted; }
  /// A little too high, unless it is zero.
  std::size_t count() const { return count_; }

 private:
  static constexpr std::uint32_t kLanes = 16;
  static constexpr std::size_t kCountStep = 32;

  struct alignas(kCacheLineBytes) Lane {
    SpinLock lock;
    std::atomic<std::uint32_t> serials{0};
    std::vector<ListedObject> erasures;
  };

  std::array<Lane, kLanes> lanes_;
  alignas(kCacheLineBytes) std::atomic<std::size_t> count_{0};
};

}  // namespace farheap::runtime
