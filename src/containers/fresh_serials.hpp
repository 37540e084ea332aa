// Deals out serial numbers that an object has never had in this process, or before its fork.
//
// The memory is fixed, so objects share counters. When one runs out, it starts again for the
// objects with higher numbers than any that it has served. The others get no more. A few busy
// objects get counters of their own, so that they do not use up the others' numbers.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

namespace farheap::containers {

/// For some objects of one heap. The caller locks it, together with its `History`.
class FreshSerials {
  struct Served {
    std::uint64_t heap;
    Served* next;
    std::atomic<std::uint64_t> highest{0};
  };

 public:
  /// What outlasts these: one number for each heap. It is whole at any moment, as a fork needs.
  using History = std::atomic<Served*>;

  FreshSerials(History& history, std::uint64_t heap) : served_(history.load()) {
    while (served_ != nullptr && served_->heap != heap) served_ = served_->next;
    if (served_ == nullptr) history = served_ = new Served{heap, history.load()};
    counters_.fill({.highest_retired = served_->highest, .highest = served_->highest});
  }

  /// A number below `limit`, unless the object may have had them all.
  std::optional<std::uint64_t> next(std::uint64_t object, std::uint64_t limit) {
    if (const auto own = std::ranges::find(busy_, object, &Busy::object); own != busy_.end())
      return ++own->last < limit ? std::optional(own->last) : std::nullopt;
    Counter& counter = counters_[object % counters_.size()];
    if (object > counter.highest) {
      counter.highest = object;
      if (object > served_->highest) served_->highest.store(object, std::memory_order_relaxed);
      return 0;  // So new objects do not use the counter up.
    }
    if (object <= counter.highest_retired) return std::nullopt;
    if (++counter.last < limit) {
      counter.in_a_row =
          std::exchange(counter.last_object, object) == object ? counter.in_a_row + 1 : 1;
      if (counter.in_a_row == kInARowWhenBusy && busy_.size() < kMostBusy)
        busy_.push_back({object, counter.last});
      return counter.last;
    }
    counter.highest_retired = counter.highest;
    counter.last = 0;
    return std::nullopt;
  }

 private:
  struct Counter {
    std::uint64_t highest_retired = 0;
    std::uint64_t highest = 0;
    std::uint64_t last = 0;
    std::uint64_t last_object = 0;
    std::uint64_t in_a_row = 0;
  };
  struct Busy {
    std::uint64_t object;
    std::uint64_t last;
  };
  static constexpr std::uint64_t kInARowWhenBusy = 16;
  static constexpr std::size_t kMostBusy = 32;

  Served* served_;
  std::array<Counter, 64> counters_;
  std::vector<Busy> busy_;
};

}  // namespace farheap::containers
