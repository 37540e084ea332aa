#include "runtime/prefetch/attention.hpp"

#include <gtest/gtest.h>

#include <random>

namespace farheap::runtime {
namespace {

TEST(AttentionTest, RestsAmongScatteredMissesAndWakesForAWalkBetweenThem) {
  Attention attention;
  std::mt19937_64 random(1);
  int heeded = 0;
  for (int i = 0; i < 10'500; ++i) heeded += attention.heeds_miss_in(random());
  EXPECT_GT(heeded, 1000);
  EXPECT_LT(heeded, 1500);
  for (int i = 0; i < 500; ++i) {
    attention.heeds_miss_in(random());
    ASSERT_TRUE(attention.heeds_miss_in(5) || i < 30) << i;
  }
}

}  // namespace
}  // namespace farheap::runtime
