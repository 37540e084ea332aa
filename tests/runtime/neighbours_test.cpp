#include "runtime/heap/neighbours.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <vector>

namespace farheap::runtime {
namespace {

class NeighboursTest : public testing::TestWithParam<bool> {
 protected:
  /// Each task misses somewhere, and then uses the objects at these distances. They take turns.
  void use_records(const std::vector<int>& distances, int tasks = 1, std::size_t bytes = 100) {
    std::vector<std::uint64_t> firsts(tasks);
    for (int record = 0; record < 100; ++record) {
      for (std::uint64_t& first : firsts) {
        first = random_() >> 20;
        neighbours_.visit(order_, order_.id_at(first), 100, true);
      }
      for (const int distance : distances) {
        for (const std::uint64_t first : firsts) {
          neighbours_.visit(order_, order_.id_at(first + distance), bytes, true);
        }
      }
    }
  }
  std::set<int> wanted() const {
    constexpr std::uint64_t kPosition = 1 << 20;
    Neighbours::Ids ids;
    neighbours_.list(order_, order_.id_at(kPosition), ids);
    std::set<int> distances;
    for (const auto id : ids)
      distances.insert(static_cast<int>(order_.position_of(id) - kPosition));
    return distances;
  }

 private:
  MakingOrder order_ = GetParam() ? MakingOrder::by_shard(1) : MakingOrder::plain();
  Neighbours neighbours_;
  std::mt19937_64 random_{1};
};

TEST_P(NeighboursTest, FollowWhatGetsUsed) {
  use_records({-1, -2, -3});
  EXPECT_EQ(wanted(), (std::set{-3, -2, -1}));
  use_records({2, 9, 16, 17});
  EXPECT_EQ(wanted(), (std::set{2, 9, 16}));
  use_records({});
  EXPECT_EQ(wanted(), std::set<int>());
}

TEST_P(NeighboursTest, AreLearnedFromTasksThatTakeTurns) {
  use_records({1, 2}, 12);
  EXPECT_EQ(wanted(), (std::set{1, 2}));
}

TEST_P(NeighboursTest, LeaveOutLargeObjects) {
  use_records({1}, 1, kLargestNeighbourBytes + 1);
  EXPECT_EQ(wanted(), std::set<int>());
}

INSTANTIATE_TEST_SUITE_P(ByShard, NeighboursTest, testing::Bool());

}  // namespace
}  // namespace farheap::runtime
