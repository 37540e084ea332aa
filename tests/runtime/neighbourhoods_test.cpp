#include "runtime/prefetch/neighbourhoods.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <vector>

namespace farheap::runtime {
namespace {

class NeighbourhoodsTest : public testing::Test {
 protected:
  static constexpr int kGroups = 1000;

  /// Uses `items` items, in no order, of each of many scattered blocks.
  void use_groups(std::size_t items) {
    misses_ = fetched_ = 0;
    std::vector<std::uint64_t> offsets(Neighbourhoods::kBlockItems);
    std::iota(offsets.begin(), offsets.end(), 0);
    for (int group = 0; group < kGroups; ++group) {
      const std::uint64_t first = (random_() >> 20) * Neighbourhoods::kBlockItems;
      std::ranges::shuffle(offsets, random_);
      ItemRange local;
      for (std::size_t i = 0; i < items; ++i) {
        const bool missed = !local.contains(first + offsets[i]);
        const ItemRange wanted = finder_.visit(first + offsets[i], missed);
        if (!wanted.empty()) local = wanted;
        misses_ += missed;
        fetched_ += !wanted.empty();
      }
    }
  }

  Neighbourhoods finder_;
  std::mt19937_64 random_{1};
  int misses_ = 0;
  int fetched_ = 0;
};

TEST_F(NeighbourhoodsTest, ScatteredItemsFetchNothing) {
  use_groups(1);
  EXPECT_EQ(fetched_, 0);
}

TEST_F(NeighbourhoodsTest, SmallGroupsSoonStopFetchingAndLargeOnesStartItAgain) {
  use_groups(10);
  EXPECT_LT(fetched_, kGroups / 20);
  use_groups(30);
  EXPECT_EQ(fetched_, kGroups);
  EXPECT_LT(misses_, 3 * kGroups);
}

}  // namespace
}  // namespace farheap::runtime
