// etcd goes back, and the coordinators restart, while those that know most are silent. Hazard 11.
#include <gmock/gmock.h>

#include <ranges>

#include "coordinator/state/witnesses.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class Rollback : public Hazard {
 protected:
  Rollback() { sim.has_hasty_operator = true; }

  void lose_control_plane() {
    if (owner != nullptr) crash_owner();
    ASSERT_TRUE(sim.can_restore());
    sim.restore_etcd(backup);
    sim.start_coordinator(0);
  }
  std::size_t leader() const { return sim.etcd.claim.starts_with(coordinator_address(0)) ? 0 : 1; }
  void silence(std::size_t server) { sim.network.block(server_address(server), "*"); }

  void expect_to_wait_until_healed() {
    const Owner& early = sim.start_owner({.timeout = 10s});
    eventually([&] { return early.opened() != Outcome::kPending; });
    EXPECT_EQ(early.opened(), Outcome::kUnavailable);
    heal();
    reopen();
    read_all();
    audit(sim);
  }

  /// Leaves the server with its copy, and with no news of the rest.
  void replace(std::size_t server) {
    const protocol::ServerId id = sim.servers[server]->id();
    sim.network.block("*", server_address(server));
    silence(server);
    put(0);
    ASSERT_TRUE(eventually([&] { return sim.healthy() && !shard(0).holds(id); }));
  }

  testing::MemoryStore backup;
};

// See journal/bugs/heap-that-every-node-has-lost-opens-empty.md.
TEST_F(Rollback, LimitAHeapThatEveryNodeHasLostOpensEmpty) {
  sim.start({.servers = 2, .shards = 1});
  world.run_for(2s);
  backup = sim.etcd;
  reopen();
  put(0);
  crash_owner();
  silence(0);
  sim.kill(0);
  sim.start_server(1);
  world.run_for(200ms);
  sim.restore_etcd(backup);
  sim.start_coordinator(0);
  heal();
  sim.start_server(0);
  const auto try_to_open = [&] {
    const Owner& next = sim.start_owner({.timeout = 10s});
    eventually([&] { return next.opened() != Outcome::kPending; });
    return next.opened();
  };
  EXPECT_EQ(try_to_open(), Outcome::kUnavailable);
  ASSERT_TRUE(sim.forget_the_dead());
  ASSERT_EQ(try_to_open(), Outcome::kOk);
  EXPECT_FALSE(sim.record().shards.at(0).lost);
}

TEST_F(Rollback, JustAfterAHeapWasMadeMakesNoSecond) {
  sim.start({.servers = 6, .shards = 1});
  world.run_for(2s);
  backup = sim.etcd;
  const Instant before = world.now();
  reopen();
  put(0);
  ASSERT_LT(world.now() - before, 20ms);
  for (const std::size_t member : {0, 1}) silence(holder(0, member));
  lose_control_plane();
  expect_to_wait_until_healed();
}

TEST_F(Rollback, ServesNoStaleCopyThoughOnlyItsHoldersAnswer) {
  start({.servers = 5, .shards = 1});
  backup = sim.etcd;
  const std::array stale{holder(0, 0), holder(0, 1)};
  for (const std::size_t server : stale) replace(server);
  put(0);
  // Nothing that the old leader sent is left to reach them.
  sim.coordinators[0] = nullptr;
  for (const std::size_t server : stale) sim.network.reset_streams(server_address(server));
  heal();
  for (std::size_t server = 0; server < sim.servers.size(); ++server) {
    if (std::ranges::count(stale, server) == 0) silence(server);
  }
  lose_control_plane();
  expect_to_wait_until_healed();
}

TEST_F(Rollback, ServesNoStaleCopyThoughAFirewallRejectsThoseThatKnowBetter) {
  start({.servers = 5, .shards = 1});
  backup = sim.etcd;
  const std::array stale{holder(0, 0), holder(0, 1)};
  for (const std::size_t server : stale) replace(server);
  put(0);
  sim.coordinators[0] = nullptr;
  for (const std::size_t server : stale) sim.network.reset_streams(server_address(server));
  heal();
  for (std::size_t server = 0; server < sim.servers.size(); ++server) {
    if (std::ranges::count(stale, server) == 0) sim.network.reject(server_address(server));
  }
  lose_control_plane();
  expect_to_wait_until_healed();
}

TEST_F(Rollback, CouldHideARecordSoNoneIsMadeWhileMostWitnessesAreRejected) {
  sim.start({.servers = 5, .shards = 1});
  world.run_for(2s);
  for (const std::size_t server : {0, 1, 2}) sim.network.reject(server_address(server));
  world.run_for(5s);
  expect_to_wait_until_healed();
}

TEST_F(Rollback, ToNothingIsNoticedThoughEveryWitnessIsSilent) {
  start({.servers = 22, .shards = 1});
  const auto witnesses = coordinator::Witnesses::of(sim.servers[0]->roll()).present;
  ASSERT_EQ(witnesses.size(), 16U);
  for (const auto& witness : witnesses) silence(sim.index_of(witness.server));
  for (const std::size_t member : {0, 1}) silence(holder(0, member));
  lose_control_plane();
  expect_to_wait_until_healed();
}

TEST_F(Rollback, NeedsNoSilentServerOnceEveryRecordIsBack) {
  start({.servers = 7, .shards = 1});
  std::size_t silenced = 0;
  for (std::size_t server = 0; silenced < 3; ++server) {
    if (server == holder(0, 0) || server == holder(0, 1)) continue;
    silence(server);
    ++silenced;
  }
  lose_control_plane();
  reopen({.timeout = 2s});
  read_all();
}

TEST_F(Rollback, ToTheClaimOfAPausedLeaderDoesNotLetItUndoItsSuccessor) {
  start({.servers = 5, .coordinators = 2, .shards = 1});
  const std::size_t first = leader();
  const auto resume = sim.coordinators[first]->pause();
  world.run_for(100ms);
  backup = sim.etcd;
  for (const std::size_t server : {holder(0, 0), holder(0, 1)}) replace(server);
  put(0);
  crash_owner();
  sim.coordinators[1 - first] = nullptr;
  sim.restore_etcd(backup);
  heal();
  resume();
  reopen();
  read_all();
  sim.start_coordinator(1 - first);
  audit(sim);
}

class RollbackOfARecordThatOnlyTheOwnerHas : public Rollback {
 protected:
  void SetUp() override {
    start({.servers = 7, .coordinators = 2, .shards = 1});
    first = leader();
    backup = sim.etcd;
    const protocol::Epoch before = owner->record().epoch;
    // The witnesses get the roll, and the order to move the shard then reaches no server.
    sim.network.after_each_frame([&] {
      const auto knows = [&](const auto& server) {
        return sim.record().epoch > before &&
               server->roll().number >= coordinator::Stamp::in(sim.etcd.claim).number;
      };
      if (std::ranges::count_if(sim.servers, knows) < 4) return;
      for (std::size_t server = 0; server < sim.servers.size(); ++server) {
        sim.network.block(coordinator_address(first), server_address(server));
      }
    });
    sim.drain(holder(0, 1), true);
    ASSERT_TRUE(eventually([&] { return owner->record().epoch > before; }));
    sim.network.after_each_frame({});
    sim.coordinators[first]->pause();
    sim.restore_etcd(backup);
    lost = owner->record();
    ASSERT_LT(sim.record().epoch, lost.epoch);
  }

  void expect_owner_to_go_on() {
    std::vector<protocol::HeapRecord> stored;
    sim.network.after_each_frame([&] {
      if (stored.empty() || stored.back() != sim.record()) stored.push_back(sim.record());
      EXPECT_NE(sim.record().epoch, lost.epoch);
    });
    ASSERT_TRUE(eventually([&] { return sim.record().epoch > lost.epoch; }));
    put(0);
    sim.network.after_each_frame({});
    // The move goes on, so the store's next record may still be on its way to the owner.
    EXPECT_THAT(stored, ::testing::Contains(owner->record()));
    EXPECT_TRUE(protocol::lists_ancestor(owner->record(), lost));
    EXPECT_TRUE(eventually([&] { return owner->record() == sim.record(); }));
    end();
  }

  void end() {
    read_all();
    heal();
    sim.start_coordinator(first);
    audit(sim);
  }

  std::size_t first = 0;
  protocol::HeapRecord lost;
};

TEST_F(RollbackOfARecordThatOnlyTheOwnerHas, UsesNoEpochTwice) { expect_owner_to_go_on(); }

TEST_F(RollbackOfARecordThatOnlyTheOwnerHas, SavesTheWritesOfOneThatIsCutOffMeanwhile) {
  sim.network.block(owner->address(), "*");
  const Ticket unsaved = owner->write({{1, 100}});
  world.run_for(15s);
  ASSERT_EQ(sim.coordinators[1 - first]->status().frozen_for_owners, 1U);
  sim.network.unblock(owner->address(), "*");
  EXPECT_EQ(await(unsaved), Outcome::kOk);
  expect_owner_to_go_on();
}

TEST_F(RollbackOfARecordThatOnlyTheOwnerHas, FencesItBeforeItsEpochIsUsedAgainIfAServerIsMissed) {
  // That one may hold the record too.
  const std::size_t missed = sim.index_of(lost.shards[0].members.back().server);
  ASSERT_FALSE(shard(0).holds(sim.servers[missed]->id()));
  silence(missed);
  sim.network.after_each_frame([&] {
    EXPECT_TRUE(sim.record().epoch < lost.epoch || sim.record().owner_epoch > lost.owner_epoch);
  });
  for (int round = 0; round < 40 && sim.record().epoch < lost.epoch; ++round) {
    sim.call("pool.recover", R"({"force": true})");
    world.run_for(500ms);
  }
  ASSERT_GE(sim.record().epoch, lost.epoch);
  EXPECT_EQ(await(owner->write({{0, 100}})), Outcome::kFenced);
  sim.network.after_each_frame({});
  reopen();
  put(0);
  end();
}

TEST_F(Hazard, RecordsThatWereRebuiltAndNeverWitnessedAreNotTrustedByTheNextLeader) {
  sim.has_hasty_operator = true;
  start({.servers = 3, .shards = 1});
  const std::size_t stale = holder(0, 0);
  sim.network.block("*", server_address(stale));
  put(0);
  crash_owner();
  for (std::size_t server = 0; server < sim.servers.size(); ++server) {
    if (server != stale) sim.network.reject(server_address(server));
  }
  sim.coordinators[0] = nullptr;
  sim.network.reset_streams(server_address(stale));
  sim.network.unblock("*", server_address(stale));
  sim.restore_etcd({});
  sim.start_coordinator(0);
  world.run_for(3s);
  ASSERT_TRUE(sim.coordinators[0]->stands_still());
  ASSERT_FALSE(sim.etcd.entries.empty());

  sim.network.reject(server_address(stale));
  sim.start_coordinator(0);
  world.run_for(5s);
  EXPECT_TRUE(sim.coordinators[0]->stands_still());
  for (const auto& server : sim.servers) sim.network.end_rejection(server->address());
  reopen();
  read_all();
}

}  // namespace
}  // namespace farheap::sim
