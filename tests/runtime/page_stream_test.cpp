// Which orders of use make a thread fetch pages of placed objects, and how much it then fetches.
#include "runtime/heap/page_stream.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include "runtime/catalog/id_runs.hpp"
#include "runtime/catalog/near_ids.hpp"

namespace farheap::runtime {
namespace {

/// The parameter is the number of shards.
class PageStreamTest : public ::testing::TestWithParam<std::uint32_t> {
 protected:
  struct Counts {
    std::size_t fetched = 0;
    std::size_t missed = 0;
  };

  /// Other threads take the runs between.
  std::vector<std::uint64_t> place(std::size_t count) {
    NearIds near(order_);
    std::uint64_t runs = 0;
    const auto take_run = [&] { return (runs += 3) * IdRuns::kRunIds; };
    std::vector<std::uint64_t> ids;
    while (ids.size() < count) {
      if (const std::optional<std::uint64_t> id = near.next(0, random_(), 0, take_run))
        ids.push_back(*id);
    }
    return ids;
  }
  Counts use(const std::vector<std::uint64_t>& ids) const {
    PageStream stream;
    std::set<std::uint64_t> fetched;
    Counts counts;
    for (const std::uint64_t id : ids) {
      const bool missed = !fetched.contains(id);
      counts.missed += missed ? 1 : 0;
      const ItemRange block = stream.visit(order_, id, missed);
      for (std::uint64_t each = block.begin; each < block.end; ++each) fetched.insert(each);
      counts.fetched += block.size();
    }
    return counts;
  }

  const NearOrder order_{7, GetParam()};
  std::mt19937_64 random_{1};  // NOLINT(*-msc*)
};

INSTANTIATE_TEST_SUITE_P(Shards, PageStreamTest, ::testing::Values(8, 64, 100, 1024));

TEST_P(PageStreamTest, ForeseesObjectsInTheOrderOfTheirMakingAndItsReverse) {
  std::vector<std::uint64_t> ids = place(60'000);
  for (int pass = 0; pass < 2; ++pass, std::ranges::reverse(ids)) {
    const Counts counts = use(ids);
    EXPECT_LT(counts.missed, ids.size() / 10) << pass;
    EXPECT_LE(counts.fetched, 2 * ids.size()) << pass;
  }
}

TEST_P(PageStreamTest, GoesOnThoughEachObjectLeadsToAnotherElsewhere) {
  const std::vector<std::uint64_t> placed = place(60'000);
  std::vector<std::uint64_t> ids;
  for (const std::uint64_t id : placed) ids.insert(ids.end(), {id, random_() >> 8});
  EXPECT_LT(use(ids).missed, placed.size() + (placed.size() / 10));
}

TEST_P(PageStreamTest, FetchesNothingForRandomUsesOfFewObjectsOrMany) {
  for (const std::size_t count : {700U, 3000U, 60'000U}) {
    std::vector<std::uint64_t> ids = place(count);
    std::ranges::shuffle(ids, random_);
    EXPECT_EQ(use(ids).fetched, 0U) << count;
  }
}

}  // namespace
}  // namespace farheap::runtime
