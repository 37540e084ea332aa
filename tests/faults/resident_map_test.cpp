// What a map answers from the objects that the process holds, with the pool paused.
#include <map>

#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

using Squares = HashMap<std::uint64_t, std::uint64_t>;
using Seen = std::map<std::uint64_t, std::uint64_t>;

class ResidentMap : public FaultTest, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  Squares make_map() {
    start(2);
    open({.timeout = kShortDeadline});
    Squares squares = heap().root<Squares>("squares");
    for (std::uint64_t key = 0; key < GetParam(); ++key) {
      squares.put(key, expected[key] = key * key);
    }
    return squares;
  }
  void pause_the_pool() {
    for (const chaos::Node node : {kCoordinator, server(0), server(1)}) stage().pause(node);
  }

  Seen expected;
};

TEST_P(ResidentMap, IsCountedAndListedWithoutThePool) {
  Squares squares = make_map();
  pause_the_pool();
  for (std::uint64_t key = 0; key < GetParam(); key += 3) {
    expected.erase(key);
    squares.erase(key);
  }
  EXPECT_FALSE(squares.empty());
  EXPECT_EQ(squares.size(), expected.size());
  Seen seen;
  for (const auto& [key, value] : squares) EXPECT_TRUE(seen.emplace(key, value).second);
  EXPECT_EQ(seen, expected);

  for (const auto& [key, value] : expected) squares.erase(key);
  EXPECT_TRUE(squares.empty());
  EXPECT_TRUE(squares.begin() == squares.end());
  stage().heal();
}

TEST_P(ResidentMap, GivesEachEntryOnceIfSomeLeaveDuringALoop) {
  Squares squares = make_map();
  Seen seen;
  for (const auto& [key, value] : squares) {
    EXPECT_TRUE(seen.emplace(key, value).second);
    if (seen.size() != GetParam() / 2) continue;
    for (std::uint64_t leaver = 0; leaver < 50; ++leaver) squares.ref(leaver).evict();
  }
  EXPECT_EQ(seen, expected);
  EXPECT_EQ(squares.size(), GetParam());
}

TEST_P(ResidentMap, IsNotEmptyWhileOneEntryIsLocal) {
  make_map();
  open({.timeout = kShortDeadline});
  const Squares squares = heap().root<Squares>("squares");
  ASSERT_EQ(squares.get(7), 49);
  pause_the_pool();
  EXPECT_FALSE(squares.empty());
  EXPECT_THROW(squares.size(), Unavailable);
  stage().heal();
}

// The first has a roster, and the second is found by walking the index.
INSTANTIATE_TEST_SUITE_P(, ResidentMap, ::testing::Values(100, 10'000));

}  // namespace
}  // namespace farheap::faults
