// The places that some piece of work touches, so that they can all be fetched at once.
//
// Following the pointers to them would take one cache miss after another. It is only a hint: races
// are harmless, and so are addresses that have since been freed.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>

#include "base/spin_lock.hpp"

namespace farheap {

class PrefetchList {
 public:
  void clear() { count_.store(0, kHint); }
  /// What does not fit is left out.
  void add(const void* start, std::size_t bytes) {
    const std::size_t count = count_.load(kHint);
    if (count == places_.size() || start == nullptr) return;
    places_[count].start.store(static_cast<const char*>(start), kHint);
    places_[count].bytes.store(bytes, kHint);
    count_.store(count + 1, kHint);
  }
  template <class T>
  void add(const T& object) {
    add(&object, sizeof object);
  }

  // Each place's first line goes first, so that the page walks overlap.
  void prefetch() const {
    const std::size_t count = count_.load(kHint);
    for (std::size_t i = 0; i < count; ++i) prefetch_for_read(places_[i].start.load(kHint));
    for (std::size_t i = 0; i < count; ++i) {
      prefetch_bytes(places_[i].start.load(kHint), places_[i].bytes.load(kHint), false);
    }
  }

 private:
  static constexpr std::memory_order kHint = std::memory_order_relaxed;

  struct Place {
    std::atomic<const char*> start{nullptr};
    std::atomic<std::size_t> bytes{0};
  };

  std::atomic<std::size_t> count_{0};
  std::array<Place, 24> places_;
};

}  // namespace farheap
