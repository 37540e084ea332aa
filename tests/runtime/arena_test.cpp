#include "runtime/memory/arena.hpp"

#include <gtest/gtest.h>

#include <chrono>
#include <vector>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// A full arena in which every other segment is spare, so that no huge page is.
class ArenaTest : public testing::Test {
 protected:
  static constexpr std::size_t kLimitBytes = 64 * kMiB;

  ArenaTest() {
    std::vector<Block> all;
    while (const auto segment = arena_.take_segment(kHugePageBytes)) all.push_back(*segment);
    for (std::size_t i = 0; i < all.size(); ++i) {
      const bool in_small_pages = i * all[i].bytes < kHugePageBytes;
      i % 2 == 0 || in_small_pages ? held_.push_back(all[i]) : arena_.give_back(all[i]);
    }
    full_bytes_ = arena_.committed_bytes();
  }

  Arena arena_{kLimitBytes};
  std::vector<Block> held_;
  std::size_t full_bytes_ = 0;
};

TEST_F(ArenaTest, ItShrinksByAWholeHugePageOnceThatHasBeenEmptied) {
  arena_.set_limit(full_bytes_ - kMiB, 0);
  const Block page = arena_.closing_page();
  ASSERT_EQ(page.bytes, kHugePageBytes);
  EXPECT_EQ(arena_.committed_bytes(), full_bytes_);
  EXPECT_FALSE(page.contains(arena_.take_segment(0).value().begin));

  for (const Block& segment : held_) {
    if (page.contains(segment.begin)) arena_.give_back(segment);
  }
  EXPECT_LE(arena_.committed_bytes(), full_bytes_ - kHugePageBytes);
  EXPECT_EQ(arena_.closing_page().bytes, 0U);
}

TEST_F(ArenaTest, ItBreaksPagesIfOneIsNeverEmptied) {
  arena_.set_limit(full_bytes_ - kMiB, 0);
  arena_.limit_closing_time(Clock::now() + std::chrono::seconds(1));
  EXPECT_LE(arena_.committed_bytes(), arena_.limit_bytes());
  EXPECT_EQ(arena_.closing_page().bytes, 0U);
}

TEST_F(ArenaTest, ItBreaksPagesAtOnceIfItIsFarOverItsLimit) {
  arena_.set_limit(full_bytes_ - (16 * kMiB), 0);
  EXPECT_LE(arena_.committed_bytes(), arena_.limit_bytes() + kHugePageBytes);
}

TEST(ArenaPagesTest, AChargeThatComesAndGoesCostsNoPages) {
  constexpr std::size_t kLimitBytes = 256 * kMiB;
  constexpr std::int64_t kLoanBytes = 3 * kMiB;
  Arena arena(kLimitBytes);
  const auto prepare = [&] {
    while (arena.prepare_segments([](Block) {})) {
    }
  };
  while (arena.take_segment(12 * kMiB)) {
  }
  prepare();
  const std::size_t committed = arena.committed_bytes();
  arena.charge(kLoanBytes);
  EXPECT_EQ(arena.committed_bytes(), committed + kLoanBytes);
  EXPECT_EQ(arena.closing_page().bytes, 0U);
  arena.charge(-kLoanBytes);

  // The rest is still faulted in before it is needed.
  while (arena.take_segment(kMiB)) prepare();
  EXPECT_GT(arena.committed_bytes(), kLimitBytes - kHugePageBytes - kMiB);
}

}  // namespace
}  // namespace farheap::runtime
