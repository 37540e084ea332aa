// Disks that sync slowly, or not at all, under servers that run on.
#include <gtest/gtest-spi.h>

#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class SlowDisks : public Hazard {
 protected:
  void start_with(std::size_t servers, std::uint32_t shards = 8, bool rebalance = false) {
    start({.servers = servers, .shards = shards, .rebalance = rebalance, .disks = servers},
          {.timeout = 30s});
    slow_down_all({});
    world.run_for(2s);
    members_at_start_ = members();
  }

  void slow_down(std::size_t server, Duration sync_time) {
    sim.disk(server)->slow_down_by(sync_time / 2);
  }
  void slow_down_all(Duration sync_time) {
    for (std::size_t server = 0; server < sim.servers.size(); ++server)
      slow_down(server, sync_time);
  }

  /// Writes the upper half of the keys in turn, until the condition holds or the time is up.
  bool write_until(const std::function<bool()>& condition, Duration limit) {
    for (const Instant end = world.now() + limit; world.now() < end;) {
      last_write_ = owner->write({{(kKeys / 2) + (writes_++ % (kKeys / 2)), 100, false}});
      if (world.run_until(condition, 20ms)) return true;
    }
    return false;
  }
  void write_for(Duration length) {
    write_until([] { return false; }, length);
  }

  /// The same, while each kind of read must keep ending at once.
  void write_and_read_for(Duration length) {
    for (const Instant end = world.now() + length; world.now() < end; write_for(400ms)) {
      const Key key = reads_++ % (kKeys / 2);
      ASSERT_EQ(await(owner->read(key), 100ms), Outcome::kOk);
      ASSERT_EQ(await(owner->read_by_stream(key), 100ms), Outcome::kOk);
      write_for(100ms);
      ASSERT_EQ(await(owner->call_agent_around(key), 100ms), Outcome::kOk);
    }
  }

  std::vector<std::set<protocol::ServerId>> members() const {
    std::vector<std::set<protocol::ServerId>> all;
    for (const protocol::Shard& each : sim.record().shards) {
      all.emplace_back();
      for (const protocol::Member& member : each.members) all.back().insert(member.server);
    }
    return all;
  }
  bool has_changed() const { return members() != members_at_start_; }
  bool is_member(protocol::ServerId server) const {
    return std::ranges::any_of(members(), [&](const auto& each) { return each.contains(server); });
  }
  bool has_shard_with_no_complete_member() const {
    return std::ranges::any_of(sim.record().shards, [](const protocol::Shard& each) {
      return std::ranges::none_of(each.members, &protocol::Member::complete);
    });
  }

  void recover() {
    slow_down_all({});
    EXPECT_EQ(await(last_write_), Outcome::kOk);
    heal();
    audit(sim);
  }

  Ticket last_write_;

 private:
  std::vector<std::set<protocol::ServerId>> members_at_start_;
  Key writes_ = 0;
  Key reads_ = 0;
};

class SlowSyncs : public SlowDisks, public ::testing::WithParamInterface<int> {
 protected:
  static Duration sync_time() { return std::chrono::milliseconds(GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(InMs, SlowSyncs, ::testing::Values(300, 700, 1500, 8000));

TEST_P(SlowSyncs, OnEveryServerReplaceNone) {
  start_with(5);
  slow_down_all(sync_time());
  EXPECT_FALSE(write_until([&] { return has_changed(); }, 20s));
  slow_down_all({});
  EXPECT_FALSE(write_until([&] { return has_changed(); }, 15s));
  recover();
}

TEST_P(SlowSyncs, OnEveryServerHoldUpNoRead) {
  start_with(5);
  slow_down_all(sync_time());
  write_and_read_for(15s);
  recover();
}

// Only a probe can show that the idle servers are no better.
TEST_P(SlowSyncs, MoveNoShardToAnIdleServerThatIsAsSlow) {
  start_with(5, 1);
  slow_down_all(sync_time());
  EXPECT_FALSE(write_until([&] { return has_changed(); }, 20s));
  recover();
}

TEST_P(SlowSyncs, OnOneServerHaveItReplacedUntilTheyEnd) {
  start_with(5, 8, true);
  const std::size_t slow = holder(0, 0);
  slow_down(slow, sync_time());
  EXPECT_TRUE(write_until([&] { return !is_member(sim.servers[slow]->id()); }, 3s));
  const auto is_back = [&] { return is_member(sim.servers[slow]->id()); };
  EXPECT_FALSE(write_until(is_back, 150s));
  slow_down(slow, {});
  world.run_for(10s);
  const auto servers = sim.coordinators[0]->status().servers;
  EXPECT_TRUE(std::ranges::none_of(servers, &coordinator::ServerStatus::avoided));
  recover();
}

TEST_P(SlowSyncs, OnBothServersOfAShardLeaveItAMemberToReadFrom) {
  start_with(6);
  slow_down(holder(0, 0), sync_time());
  slow_down(holder(0, 1), sync_time());
  EXPECT_FALSE(write_until([&] { return has_shard_with_no_complete_member(); }, 20s));
  EXPECT_TRUE(has_changed());
  write_and_read_for(5s);
  recover();
}

TEST_P(SlowSyncs, SendAShardOnlyToAFasterServer) {
  start_with(7, 1);
  const std::size_t slow = holder(0, 0);
  std::set<protocol::ServerId> as_slow;
  for (std::size_t server = 0; as_slow.size() < 2; ++server) {
    if (is_member(sim.servers[server]->id())) continue;
    as_slow.insert(sim.servers[server]->id());
    slow_down(server, sync_time());
  }
  slow_down(slow, sync_time());
  const auto has_slow_newcomer = [&] {
    return std::ranges::any_of(as_slow, [&](protocol::ServerId id) { return is_member(id); });
  };
  EXPECT_FALSE(write_until(has_slow_newcomer, 10s));
  EXPECT_FALSE(is_member(sim.servers[slow]->id()));
  recover();
}

TEST_F(SlowDisks, OneThatHasStalledIsReplacedAsSoonAsAPausedServer) {
  start_with(5);
  const std::size_t stalled = holder(0, 0);
  slow_down(stalled, 10s);
  EXPECT_TRUE(write_until([&] { return !is_member(sim.servers[stalled]->id()); }, 1200ms));
  recover();
}

TEST_F(SlowDisks, SaveSeveralMegabytesInEachSync) {
  start_with(2);
  put(0);
  slow_down_all(200ms);
  const Instant began = world.now();
  std::vector<Ticket> writes;
  writes.reserve(kKeys);
  for (Key key = 0; key < kKeys; ++key) writes.push_back(owner->write({{key, 140'000, false}}));
  for (const Ticket& write : writes) ASSERT_EQ(await(write), Outcome::kOk);
  EXPECT_LT(world.now() - began, 500ms);
  last_write_ = writes.back();
  recover();
}

TEST_F(SlowDisks, HideNoPausedServer) {
  start_with(5);
  slow_down_all(300ms);
  write_for(5s);
  ServerNode& paused = *sim.servers[holder(0, 0)];
  paused.pause();
  // The new record waits for the witnesses' disks.
  EXPECT_TRUE(write_until([&] { return !is_member(paused.id()); }, 2s));
  paused.resume();
  recover();
}

TEST_F(SlowDisks, HideNoServerThatTheOwnerCannotReach) {
  start_with(5);
  slow_down_all(300ms);
  write_for(5s);
  const std::size_t hidden = holder(0, 0);
  sim.network.block(owner->address(), server_address(hidden));
  EXPECT_TRUE(write_until([&] { return !is_member(sim.servers[hidden]->id()); }, 3500ms));
  recover();
}

TEST_F(SlowDisks, LeaveANewLeaderNobodyToReplace) {
  start({.servers = 5, .coordinators = 2, .shards = 8, .disks = 5}, {.timeout = 30s});
  world.run_for(2s);
  const auto before = members();
  slow_down_all(4s);
  write_for(5s);
  sim.coordinators[sim.coordinators[0]->status().leading ? 0 : 1] = nullptr;
  EXPECT_FALSE(write_until([&] { return members() != before; }, 30s));
  recover();
}

class CrashOnSlowDisks : public SlowDisks {
 protected:
  Outcome next_open(Duration sync_time, bool is_on_its_machine) {
    start_with(3);
    slow_down_all(sync_time);
    write_for(500ms);
    crash_owner();
    owner = &sim.start_owner({.timeout = 120s, .is_beside_last_owner = is_on_its_machine});
    world.run_until([&] { return owner->opened() != Outcome::kPending; }, 120s);
    return owner->opened();
  }
};

TEST_F(CrashOnSlowDisks, FreesTheHeapWhileSyncsTakeASecond) {
  EXPECT_EQ(next_open(1s, /*is_on_its_machine=*/false), Outcome::kOk);
}

TEST_F(CrashOnSlowDisks, FreesItForItsOwnMachineWhileAllStall) {
  EXPECT_EQ(next_open(7s, /*is_on_its_machine=*/true), Outcome::kOk);
}

// Expected to fail: journal/bugs/crashed-owner-keeps-its-heap-while-disks-stall.md.
TEST_F(CrashOnSlowDisks, KnownBugKeepsItFromOtherMachinesWhileAllStall) {
  const Outcome outcome = next_open(7s, /*is_on_its_machine=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, Outcome::kInUse), "outcome");

  crash_owner();
  slow_down_all({});
  world.run_for(15s);
  reopen({.is_beside_last_owner = false});
  read_all();
}

}  // namespace
}  // namespace farheap::sim
