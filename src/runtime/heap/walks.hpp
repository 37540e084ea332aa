// Finds the long walks that a thread makes through objects, in one order of their making: streams,
// and neighbourhoods that it goes through irregularly. Not thread-safe.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "farheap/object_space.hpp"
#include "farheap/prefetcher.hpp"
#include "runtime/formats/making_order.hpp"
#include "runtime/prefetch/neighbourhoods.hpp"

namespace farheap::runtime {

class CoreSpace;

class Walks {
 public:
  struct Step {
    std::uint64_t id;
    std::size_t value_bytes;
    bool missed;
    Access access;
  };
  struct Outcome {
    bool is_on_walk = false;
    bool has_fetched = false;
  };

  explicit Walks(Neighbourhoods neighbourhoods) : neighbourhoods_(neighbourhoods) {}

  /// Call it for each access.
  Outcome visit(CoreSpace& objects, const MakingOrder& order, const Step& step);
  /// For a walk that something else has found. Returns whether any of them was not resident.
  bool fetch_block(CoreSpace& objects, const MakingOrder& order, ItemRange positions,
                   const Step& step);

 private:
  bool is_worth_sorting(const Step& step);
  bool fetch(CoreSpace& objects, const MakingOrder& order, const PrefetchPlan& plan, Access access,
             std::size_t most_bytes);
  std::uint16_t& mark_of(std::uint64_t page) { return pages_ahead_[page % pages_ahead_.size()]; }

  Neighbourhoods neighbourhoods_;
  /// The low bits of the numbers of pages that it has fetched from.
  std::array<std::uint16_t, 509> pages_ahead_{};
  /// In pages that were not sorted, since it last fetched.
  std::uint64_t stray_misses_ = 0;
};

}  // namespace farheap::runtime
