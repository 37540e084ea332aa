// When a leader may act, given the servers that can vouch for etcd.
#include <gmock/gmock.h>

#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

using namespace protocol;
using State = ModelServer::State;
using ::testing::HasSubstr;

class Witness : public ModelPool {
 protected:
  void pause(const std::set<ServerId>& ids) {
    for (const ServerId id : ids) server(id).state = State::kPaused;
  }
  void elect_anew() {
    restart_coordinator(0);
    run_for(kTickInterval);
  }
  HeapReply open_another() { return insist(OpenHeap{.name = "b", .token = 7}); }
  Witnesses witnesses() const { return Witnesses::of(Stamp::in(store.claim).roll()); }
};

TEST_F(Witness, NoRecordIsSeenUntilHalfOfThemHoldItsRoll) {
  start(5);
  pause({1, 2, 3});
  EXPECT_THAT(open_another().message, HasSubstr("server-3"));
  EXPECT_FALSE(status().healthy());
  EXPECT_TRUE(server(4).records.empty());
  server(3).state = State::kRunning;
  EXPECT_EQ(open_another().verdict, Verdict::kOk);
}

TEST_F(Witness, ANewLeaderNeedsMoreThanHalfOrAnOperator) {
  start(4);
  open("a");
  pause({1, 2});
  elect_anew();
  EXPECT_THAT(open_another().message, HasSubstr("farheap pool recover --force"));
  EXPECT_THAT(recover().body, HasSubstr("server-2"));
  EXPECT_EQ(open_another().verdict, Verdict::kRetry);
  EXPECT_EQ(recover(/*force=*/true).verdict, Verdict::kOk);
  EXPECT_EQ(open_another().verdict, Verdict::kOk);
}

TEST_F(Witness, ARecoveryDoesNotWaitForTheDead) {
  start(4);
  const HeapId heap = open("a");
  for (const ServerId id : {1, 2, 3, 4}) restart(id);
  elect_anew();
  EXPECT_EQ(recover().verdict, Verdict::kOk);
  EXPECT_EQ(open_another().verdict, Verdict::kOk);
  EXPECT_TRUE(record(heap).shards[0].lost);
}

TEST_F(Witness, OneThatDiesIsDroppedBeforeTheNextTick) {
  start(4);
  open("a");
  run_for(1s);
  kill(1);
  call("status", nlohmann::json::object());  // Everything that needs no tick happens.
  EXPECT_EQ(witnesses().present.size(), 3U);
  EXPECT_TRUE(witnesses().former.empty());

  kill(2);
  elect_anew();  // It has no proof of either death.
  EXPECT_EQ(open_another().verdict, Verdict::kOk);
}

/// Three servers of five end together, behind proxies that leave no proof of it.
class UnprovedEnds : public Witness {
 protected:
  void SetUp() override {
    start(5);
    heap = open("a");
  }

  HeapId heap = 0;

  void end_three() {
    for (const ServerId id : {1, 2, 3}) {
      kill(id);
      leader().told.erase(id);
    }
    run_for(1s);
  }
};

TEST_F(UnprovedEnds, OfDrainedServersHoldNothingUp) {
  for (const char* name : {"server-1", "server-2", "server-3"})
    call("server.drain", {{"server", name}});
  run_for(10s);
  end_three();
  elect_anew();
  EXPECT_EQ(open_another().verdict, Verdict::kOk);
}

TEST_F(UnprovedEnds, OfServersThatWereLetGoHoldNothingUp) {
  ASSERT_EQ(ask(CloseHeap{.owner = owner(heap), .destroy = true}).verdict, Verdict::kOk);
  for (const char* name : {"server-1", "server-2", "server-3"}) {
    ASSERT_EQ(call("server.stop", {{"server", name}}).verdict, Verdict::kOk);
  }
  end_three();
  EXPECT_EQ(open_another().verdict, Verdict::kOk);
}

TEST_F(Witness, APoolOfTwoReplacesASilentServer) {
  start(2);
  const HeapId heap = open("a");
  pause({1});
  add_server();
  run_for(5s);
  EXPECT_EQ(members(heap), (std::set<ServerId>{2, 3}));
  elect_anew();
  EXPECT_EQ(open_another().verdict, Verdict::kOk);
}

TEST_F(Witness, ThePoolOutlivesItsLeaderAndARackTogether) {
  for (int i = 0; i < 40; ++i) add_server("rack" + std::to_string(i / 10));
  start(0);
  const HeapId heap = open("a");
  ASSERT_EQ(witnesses().present.size(), 16U);
  pause({1, 2, 3, 4, 5, 6, 7, 8, 9, 10});
  elect_anew();
  run_for(5s);
  EXPECT_TRUE(status().healthy());
  EXPECT_GT(*members(heap).begin(), 10U);
  EXPECT_GT(witnesses().present.front().server, 10U);
  EXPECT_TRUE(witnesses().former.empty());
}

TEST_F(Witness, ALeaderOutlivesTheLargerOfTwoDomains) {
  for (int i = 0; i < 7; ++i) add_server(i < 5 ? "large" : "small");
  start(0);
  const HeapId heap = open("a");
  pause({1, 2, 3, 4, 5});
  run_for(15s);
  EXPECT_EQ(members(heap), (std::set<ServerId>{6, 7}));
}

TEST(RollKeeper, FollowsTheLatestLeaderAndKeepsTheNewestRoll) {
  const auto roll = [](std::uint64_t term, std::uint64_t generation, std::uint64_t number) {
    return Roll{term, number, {{number, "x"}}, {{Roll::Note::kGeneration, generation}}};
  };
  RollKeeper keeper;
  const std::uint64_t first = keeper.offer(roll(90, 1, 10));
  EXPECT_TRUE(keeper.obeys(first));
  const std::uint64_t second = keeper.offer(roll(80, 2, 3));
  EXPECT_FALSE(keeper.obeys(keeper.offer(roll(70, 2, 50))));
  EXPECT_FALSE(keeper.obeys(keeper.offer(roll(90, 1, 11))));
  EXPECT_TRUE(keeper.obeys(second));
  EXPECT_EQ(encode(keeper.held()), encode(std::optional(roll(80, 2, 10))));
}

}  // namespace
}  // namespace farheap::coordinator
