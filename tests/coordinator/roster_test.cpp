// What the roster makes of heartbeats, and which of two servers at one address is the living one.
#include "coordinator/state/roster.hpp"

#include <gtest/gtest.h>

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr ServerId kDead = 1;
constexpr ServerId kSuccessor = 2;
constexpr ServerId kBystander = 3;

class SharedAddress : public ::testing::Test {
 protected:
  SharedAddress() { roster_.join(kBystander, {.server = kBystander, .address = "other:1"}, now_); }

  void join(ServerId id) { roster_.join(id, {.server = id, .address = "host:1"}, now_); }
  void mention(ServerId id) { roster_.mention({id, "host:1"}, now_); }
  void beat(ServerId id) { roster_.heartbeat(roster_.at(id), {}, now_); }
  void run_for(Duration duration, std::initializer_list<ServerId> heard) {
    for (const Instant end = now_ + duration; now_ < end;) {
      roster_.tick(now_ += 50ms);
      beat(kBystander);
      for (const ServerId id : heard) beat(id);
    }
  }
  Liveness liveness(ServerId id) { return roster_.at(id).liveness; }
  void refuse(ServerId id) { roster_.declare_gone(roster_.at(id), "its port is closed"); }
  void end_link(ServerId id) { roster_.disconnect(roster_.at(id), now_); }
  void end_lifeline_alone(ServerId id) { roster_.note_ended(roster_.at(id), now_); }
  void end_lifeline(ServerId id, protocol::Heartbeat last) {
    roster_.heartbeat(roster_.at(id), std::move(last), now_);
    roster_.disconnect(roster_.at(id), now_);
    roster_.note_ended(roster_.at(id), now_);
    refuse(id);
  }
  bool dead(ServerId id) { return roster_.at(id).dead(); }

 private:
  Policy policy_;
  Actions actions_;
  Instant now_ = Instant{} + 1h;
  Roster roster_{policy_, actions_, now_};
};

TEST_F(SharedAddress, OneMentionedWhileItsSuccessorWasSilentIsGoneOnceThatIsHeard) {
  join(kSuccessor);
  run_for(1s, {});
  mention(kDead);
  run_for(20s, {});
  ASSERT_EQ(liveness(kDead), Liveness::kDown);
  run_for(2s, {kSuccessor});
  EXPECT_EQ(liveness(kDead), Liveness::kGone);
}

TEST_F(SharedAddress, TheEndOfALifelineIsNoProofThroughAProxy) {
  end_lifeline(kBystander, {});
  EXPECT_TRUE(dead(kBystander));
  join(kDead);
  end_lifeline(kDead, {.is_forwarded = true});
  EXPECT_EQ(liveness(kDead), Liveness::kGone);
  EXPECT_FALSE(dead(kDead));
}

TEST_F(SharedAddress, TheEndOfALifelineIsNoProofWhileTheServersOwnLinkLasts) {
  end_lifeline_alone(kBystander);
  EXPECT_FALSE(dead(kBystander));
  end_link(kBystander);
  EXPECT_TRUE(dead(kBystander));
}

TEST_F(SharedAddress, OneWhoseJoinArrivesAfterItsSuccessorsIsGoneAllTheSame) {
  join(kSuccessor);
  join(kDead);
  run_for(5s, {kSuccessor});
  EXPECT_EQ(liveness(kDead), Liveness::kGone);
  EXPECT_EQ(liveness(kSuccessor), Liveness::kUp);
}

TEST_F(SharedAddress, ADeadServersLateHeartbeatsDoNotCondemnASilentSuccessor) {
  join(kDead);
  join(kSuccessor);
  run_for(20s, {});
  run_for(100ms, {kDead});
  run_for(5s, {});
  EXPECT_EQ(liveness(kSuccessor), Liveness::kDown);
}

TEST_F(SharedAddress, ALateJoinAndARefusalTogetherProveNoDeath) {
  join(kSuccessor);
  join(kDead);
  run_for(1s, {});
  refuse(kSuccessor);
  run_for(5s, {});
  EXPECT_FALSE(dead(kSuccessor));
  run_for(2s, {kSuccessor});
  EXPECT_TRUE(dead(kDead));
}

// A rate that only faded would have `farheap status` promise days for a repair that is waiting.
TEST(RepairRate, EndsOnceAServerHasCopiedNothingForASecond) {
  const Policy policy;
  Actions actions;
  Instant now = Instant{} + 1h;
  Roster roster(policy, actions, now);
  Server& server = roster.join(1, {.server = 1, .address = "host:1"}, now);
  const auto beat = [&](std::uint64_t repaired_bytes) {
    protocol::Heartbeat heartbeat;
    heartbeat.repaired_bytes = repaired_bytes;
    roster.heartbeat(server, heartbeat, now += 250ms);
    return server.rates.repaired_bytes_per_s;
  };
  beat(0);
  EXPECT_GT(beat(1'000'000), 0);
  for (int i = 0; i < 3; ++i) EXPECT_GT(beat(1'000'000), 0);
  EXPECT_EQ(beat(1'000'000), 0);
  EXPECT_GT(beat(2'000'000), 0);
}

}  // namespace
}  // namespace farheap::coordinator
