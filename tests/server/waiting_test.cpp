// What it costs a server to have many shards whose repairs get nowhere.
#include "protocol/heartbeat_lists.hpp"
#include "server/replica_fixture.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

/// Server 3 fills from server 1, which is paused.
class Waiting : public ReplicaTest {
 protected:
  static constexpr std::size_t kHeaps = 64;
  static constexpr std::size_t kShards = 8;

  Waiting() {
    server(1).paused = true;
    for (std::size_t count = 0; count < kHeaps; ++count) {
      ++record.heap;
      set_members({{1}, filling(3, 1)});
      record.shards.assign(kShards, protocol::Shard(shard()));
      publish({3});
    }
  }

  Reporter& reporter() { return server(3).reporter; }
  protocol::Heartbeat sent_heartbeat() {
    const Reporter::SplitHeartbeat beat = reporter().split_heartbeat(kNow);
    return std::get<protocol::Heartbeat>(
        protocol::decode_control(protocol::encode_with_lists(beat.rest, *beat.lists)).value());
  }
  void expect_fresh_lists() {
    const protocol::Heartbeat sent = sent_heartbeat();
    const protocol::Heartbeat whole = reporter().full_heartbeat();
    EXPECT_EQ(sent.fills, whole.fills);
    EXPECT_EQ(sent.copies, whole.copies);
  }

  static constexpr Instant kNow = Instant() + 2h;
};

TEST_F(Waiting, AClaimPassesOverTheFillsOfABusySourceTogether) {
  set_members({{2}, filling(3, 2)});
  publish({});
  server(3).replica.on_control(protocol::RecordUpdate{record});
  int looks = 0;
  const auto may_ask = [&](protocol::ServerId source) {
    ++looks;
    return source != 1;
  };
  const auto fill = server(3).holdings.fills().claim(may_ask, [&](const Fill&) {
    ++looks;
    return true;
  });
  ASSERT_NE(fill, nullptr);
  EXPECT_EQ(fill->member.source, 2U);
  EXPECT_LE(looks, 3);
}

TEST_F(Waiting, IdleCopiesAreLookedAtInTurns) {
  ASSERT_EQ(sent_heartbeat().copies.size(), kHeaps * kShards);
  sent_heartbeat();
  std::size_t steps = 0;
  for (int beat = 0; beat < 16; ++beat) reporter().split_heartbeat(kNow, [&] { ++steps; });
  EXPECT_GE(steps, kHeaps * kShards);
  EXPECT_LT(steps, 2 * kHeaps * kShards);
  EXPECT_EQ(sent_heartbeat().copies.size(), kHeaps * kShards);
}

TEST_F(Waiting, ListsAreEncodedAgainOnlyWhenTheyChange) {
  const auto lists = reporter().split_heartbeat(kNow).lists;
  for (int beat = 0; beat < 20; ++beat) EXPECT_EQ(reporter().split_heartbeat(kNow).lists, lists);
  expect_fresh_lists();

  run_for(3s);
  EXPECT_EQ(sent_heartbeat().fills.back().state, protocol::FillState::kStalled);
  expect_fresh_lists();

  // Only a copy's report changes.
  set_members({{3}, {1, record.epoch + 1}});
  publish({3});
  expect_fresh_lists();
  set_members({{3}, {1}});
  publish({3});
  EXPECT_EQ(sent_heartbeat().copies.size(), (kHeaps * kShards) - 1);
  expect_fresh_lists();
}

}  // namespace
}  // namespace farheap::server
