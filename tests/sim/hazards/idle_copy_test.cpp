// A former member's copy that has missed no write stays on record, and is known to be whole.

#include <gtest/gtest.h>
#include "protocol/released_copy.hpp"
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

enum class Ending : std::uint8_t { kNone, kClose, kCrash };

class IdleCopy : public LastCopy, public ::testing::WithParamInterface<Ending> {
 protected:
  void SetUp() override { start({.servers = 6, .shards = 1}); }

  void end_owner() {
    if (GetParam() == Ending::kClose) close_heap();
    if (GetParam() == Ending::kCrash) crash_owner();
    world.run_for(2s);
  }

  /// Returns the server that was replaced, which is still paused.
  protocol::ServerId repair_without_first_member() {
    const std::size_t sleeper = oust_first_member();
    heal();
    world.run_for(10s);
    EXPECT_TRUE(std::ranges::all_of(only_shard().members, &protocol::Member::complete));
    return sim.servers[sleeper]->id();
  }

  /// Returns the leaver, which hears the leader and no other server.
  std::size_t move_from_a_lonely_leaver() {
    const std::size_t leaver = member(0);
    for (const auto& other : sim.servers)
      sim.network.block(server_address(leaver), other->address());
    sim.drain(leaver, true);
    world.run_for(10s);
    EXPECT_EQ(only_shard().find_member(sim.servers[leaver]->id()), nullptr);
    return leaver;
  }

  void expect_to_outlast_the_members() {
    kill_members();
    EXPECT_FALSE(world.run_until([&] { return only_shard().lost; }, 5s));
    expect_everything_back();
  }
};

TEST_P(IdleCopy, IsWholeThoughTheOwnerSawItReplaced) {
  oust_first_member();
  end_owner();
  expect_to_outlast_the_members();
}

TEST_P(IdleCopy, IsWholeUnderTheNextLeaderToo) {
  oust_first_member();
  end_owner();
  sim.start_coordinator(0);
  world.run_for(4s);  // It changes nothing until it has given up on hearing the sleeper.
  expect_to_outlast_the_members();
}

TEST_P(IdleCopy, IsNotTakenForWholeAfterAWrite) {
  const std::size_t sleeper = oust_first_member();
  put(0);
  end_owner();
  kill_members();
  sim.servers[sleeper]->resume();
  heal();
  if (owner == nullptr) reopen();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

TEST_P(IdleCopy, OnASilentServerOutlastsTheRepair) {
  repair_without_first_member();
  end_owner();
  expect_to_outlast_the_members();
}

TEST_P(IdleCopy, OnASilentServerOutlastsLaterMovesAndHoldsUpNone) {
  repair_without_first_member();
  end_owner();
  for (const std::size_t server : members()) {
    sim.drain(server, true);
    ASSERT_TRUE(eventually([&] { return !only_shard().holds(sim.servers[server]->id()); }));
  }
  world.run_for(2s);
  for (std::size_t server = 0; server < sim.servers.size(); ++server) sim.drain(server, false);
  expect_to_outlast_the_members();
}

TEST_P(IdleCopy, OnASilentServerGoesAfterAWrite) {
  const protocol::ServerId sleeper = repair_without_first_member();
  end_owner();
  if (owner == nullptr) reopen();
  put(0);
  EXPECT_TRUE(world.run_until([&] { return !only_shard().holds(sleeper); }, 2s));
}

TEST_P(IdleCopy, OnASilentServerGoesWhenThatIsForgotten) {
  const protocol::ServerId sleeper = repair_without_first_member();
  end_owner();
  sim.forget(sleeper);
  EXPECT_TRUE(world.run_until([&] { return !only_shard().holds(sleeper); }, 2s));
}

TEST_P(IdleCopy, OnALeaverThatCannotReachTheMembersIsKept) {
  const std::size_t leaver = move_from_a_lonely_leaver();
  end_owner();
  sim.drain(leaver, false);
  expect_to_outlast_the_members();
}

TEST_P(IdleCopy, OnALeaverGoesOnceThatReachesTheMembers) {
  const std::size_t leaver = move_from_a_lonely_leaver();
  end_owner();
  heal();
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
  EXPECT_EQ(sim.servers[leaver]->balance().used_bytes, 0);
}

INSTANTIATE_TEST_SUITE_P(Owners, IdleCopy,
                         ::testing::Values(Ending::kNone, Ending::kClose, Ending::kCrash));

TEST_F(LastCopy, ThatIsRecalledDoesNotMakeWayOnTheWordOfAMemberThatHasDiedToo) {
  start({.servers = 3, .shards = 1});
  const std::size_t leaver = member(0);
  for (const auto& other : sim.servers) sim.network.block(server_address(leaver), other->address());
  sim.drain(leaver, true);
  world.run_for(10s);
  sim.drain(leaver, false);
  for (int witness = 0; witness < 2; ++witness) sim.add_server(1024);  // Too small for the shard.
  world.run_for(1s);
  const auto [first, second] = members();
  sim.servers[first]->pause();
  ASSERT_TRUE(eventually([&] { return !is_released(only_shard().ousted.at(0)); }));
  sim.servers[second]->pause();
  world.run_for(5s);
  for (const std::size_t server : {first, second}) sim.start_server(server);
  expect_everything_back();
}

TEST_F(LastCopy, IsNoLossToAnOwnerThatSleptThroughTheLeadersQuestion) {
  start({.servers = 5, .shards = 1});
  const std::size_t sleeper = oust_first_member();
  const auto wake = owner->pause();
  kill_members();
  sim.servers[sleeper]->resume();
  heal();
  ASSERT_TRUE(eventually([&] { return only_shard().lost; }));
  world.run_for(1s);
  wake();
  ASSERT_TRUE(eventually([&] { return owner->record().shards[0].lost; }));
  const Ticket write = owner->write({{1, 100}});
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kOk);
  EXPECT_EQ(await(write), Outcome::kOk);
  EXPECT_EQ(owner->runs_to_lost_shards(), 0U);
}

TEST_F(LastCopy, ThatANewLeaderHasNotHeardIsAwaitedOnceTheOwnerVouchesForIt) {
  start({.servers = 5, .shards = 1});
  const std::size_t sleeper = oust_first_member();
  heal();
  ASSERT_TRUE(eventually([&] { return is_released(only_shard().ousted.at(0)); }));
  world.run_for(1s);
  sim.network.block(owner->address(), "*");
  sim.start_coordinator(0);
  world.run_for(4s);
  for (const std::size_t server : members()) sim.start_server(server);
  ASSERT_TRUE(eventually([&] { return only_shard().lost; }));
  heal();
  const Ticket read = owner->read_by_stream(0);
  EXPECT_EQ(await(read, 5s), Outcome::kPending);
  sim.servers[sleeper]->resume();
  EXPECT_EQ(await(read), Outcome::kOk);
}

TEST_F(LastCopy, OfAHeapWhoseFirstOpenHasNotEndedIsNoLoss) {
  sim.start({.servers = 5, .shards = 1});
  world.run_for(1s);
  owner = &sim.start_owner();
  ASSERT_TRUE(eventually([&] { return !sim.record().shards.empty(); }));
  const auto wake = owner->pause();
  world.run_for(100ms);
  sim.network.reset_streams(owner->address());
  kill_members();
  world.run_for(5s);
  wake();
  ASSERT_TRUE(eventually([&] { return owner->opened() == Outcome::kOk; }));
  EXPECT_EQ(get(0), std::nullopt);
}

// To every survivor this is the run below, but here the sleeper's copy is stale.
TEST_F(LastCopy, IsNotUsedAfterAWriteThatOnlyTheDeadKnewOf) {
  start({.servers = 5, .shards = 1});
  const std::size_t sleeper = oust_first_member();
  const std::array<std::string, 3> writers{owner->address(), server_address(member(0)),
                                           server_address(member(1))};
  for (const std::string& writer : writers) {
    sim.network.block(writer, coordinator_address(0));
    for (const auto& server : sim.servers) {
      if (only_shard().find_member(server->id()) == nullptr) {
        sim.network.block(writer, server->address());
      }
    }
  }
  put(0);
  crash_owner();
  kill_members();
  sim.servers[sleeper]->resume();
  heal();
  world.run_for(10s);
  EXPECT_TRUE(only_shard().lost);
  reopen();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

// So it is with no cut at all, if the three end between two heartbeats.
TEST_F(LastCopy, IsNotUsedAfterAWriteThatNoHeartbeatToldOf) {
  start({.servers = 5, .shards = 1});
  const std::size_t sleeper = oust_first_member();
  put(0);
  crash_owner();
  kill_members();
  sim.servers[sleeper]->resume();
  heal();
  world.run_for(10s);
  reopen();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

// The sleeper's copy is whole, but no survivor can tell this run from the one above.
// See journal/bugs/whole-copy-is-not-used-after-its-owner-ends.md.
TEST_F(LastCopy, LimitIsNotTrustedIfTheOwnerDiesWithBothMembers) {
  start({.servers = 5, .shards = 1});
  const std::size_t sleeper = oust_first_member();
  crash_owner();
  kill_members();
  sim.servers[sleeper]->resume();
  heal();
  world.run_for(10s);
  reopen();
  sim.model.excuse_loss(0);
  EXPECT_EQ(await(owner->read_by_stream(0)), Outcome::kDataLost);
}

}  // namespace
}  // namespace farheap::sim
