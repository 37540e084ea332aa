// Who counts as light, and what an overloaded worker tells its clients.
#include "server/net/fair_shares.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

class Overload : public testing::Test {
 protected:
  /// The greedy clients take turns, with `waiting` requests always queued. Counts the light turns.
  int run_greedy(Duration time, std::size_t waiting) {
    int light = 0;
    for (const Instant end = now + time; now < end; now += 5us) {
      shares.observe(now, waiting);
      light += shares.admit(greedy[turn++ % greedy.size()]) ? 1 : 0;
    }
    return light;
  }

  FairShares shares;
  std::vector<FairShares::Client> greedy{100};
  std::size_t turn = 0;
  Instant now = Instant() + 1h;
};

TEST_F(Overload, OnlyAClientUnderHalfItsShareIsLight) {
  run_greedy(100ms, 100);
  FairShares::Client modest;
  for (int i = 0; i < 100; ++i) {
    EXPECT_EQ(run_greedy(2ms, 100), 0);
    EXPECT_TRUE(shares.admit(modest));
  }
}

TEST_F(Overload, LargeRepliesCountAgainstAClientUntilItCalmsDown) {
  run_greedy(100ms, 100);
  FairShares::Client scanner;
  shares.admit(scanner);
  for (int i = 0; i < 3; ++i) shares.charge_reply(scanner, 48'000);
  EXPECT_FALSE(shares.admit(scanner));
  run_greedy(20ms, 100);
  EXPECT_TRUE(shares.admit(scanner));
}

TEST_F(Overload, TheSignalFollowsTheQueueAndIgnoresOneBurst) {
  run_greedy(50ms, 1);
  shares.observe(now, 500);
  EXPECT_EQ(shares.signal().load, 0);
  EXPECT_GT(shares.signal().window, 16);
  run_greedy(50ms, 100);
  EXPECT_EQ(shares.signal().load, 255);
  EXPECT_EQ(shares.signal().window, 1);
  shares.observe(now + 1s, 1);
  EXPECT_EQ(shares.signal().load, 0);
}

}  // namespace
}  // namespace farheap::server
