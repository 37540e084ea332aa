#include "containers/fresh_serials.hpp"

#include <gtest/gtest.h>

#include <cstdint>
#include <set>

namespace farheap::containers {
namespace {

TEST(FreshSerialsTest, TwoBusyObjectsOfOneCounterEachGetNearlyAllAndNoneTwice) {
  constexpr std::uint64_t kLimit = 4096;
  static FreshSerials::History history;
  FreshSerials serials(history, 1);
  for (const std::uint64_t object : {128U, 64U}) {
    std::set<std::uint64_t> given;
    for (std::uint64_t i = 0; i < 2 * kLimit; ++i) {
      if (const auto serial = serials.next(object, kLimit)) {
        ASSERT_TRUE(given.insert(*serial).second);
      }
    }
    EXPECT_GE(given.size(), 4000U) << object;
  }
}

}  // namespace
}  // namespace farheap::containers
