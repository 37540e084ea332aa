// Prepaid space, and pools that run out of it. Hazard 14.
#include <gtest/gtest-spi.h>

#include <map>
#include <set>

#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class Credit : public Hazard {
 protected:
  static constexpr std::size_t kValueBytes = 8000;
  /// The model knows of one heap, so another's keys are kept apart from its own.
  static constexpr Key kOtherKeys = 1'000'000;

  /// Writes new keys until that fails, or `limit_bytes` are in. Returns the last outcome.
  Outcome fill(std::uint64_t limit_bytes = kGiB) {
    for (std::uint64_t bytes = 0; bytes < limit_bytes; bytes += kValueBytes) {
      const Outcome outcome = await(owner->write({{next, kValueBytes}}), 40s);
      if (outcome != Outcome::kOk) return outcome;
      ++next;
    }
    return Outcome::kOk;
  }

  void set_quota(std::uint64_t bytes, std::size_t coordinator = 0) {
    sim.coordinators[coordinator]->call(
        "tenant.quota", fmt::format(R"({{"tenant": "{}", "bytes": {}}})", kTenant, bytes));
  }

  Owner& start_other_heap(Key values, std::size_t value_bytes) {
    Owner& other = sim.start_owner({.heap = "other"});
    EXPECT_TRUE(eventually([&] { return other.opened() == Outcome::kOk; }));
    for (Key key = 0; key < values; ++key) {
      EXPECT_EQ(await(other.write({{kOtherKeys + key, value_bytes}})), Outcome::kOk);
    }
    return other;
  }

  /// No host closes its link to the leader, which only breaks.
  void crash_owners_machine() {
    sim.network.reset_streams(coordinator_address(0));
    for (const auto& server : sim.servers) sim.network.reset_streams(server->address());
    crash_owner();
  }

  void borrow_and_then_free_half() {
    start({.servers = 2, .shards = 4, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
    ASSERT_EQ(fill(), Outcome::kPoolFull);
    ASSERT_EQ(await(owner->cover_journal(64 * kKiB)), Outcome::kOk);
    for (Key key = kKeys; key < next; key += 2)
      ASSERT_EQ(await(owner->write({{key}})), Outcome::kOk);
    world.run_for(2s);
  }

  Key next = kKeys;
};

TEST_F(Credit, AFullPoolStillReadsOverwritesFreesAndRepairs) {
  start({.servers = 4, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  // One server's worth is kept for repair.
  EXPECT_GT(sim.balance().used_bytes, 12 * kMiB * 85 / 100);
  read_all();
  EXPECT_EQ(await(owner->write({{kKeys, kValueBytes, false}})), Outcome::kOk);

  sim.servers[0] = nullptr;
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  sim.start_server(0);

  std::vector<Change> frees;
  for (Key key = kKeys; key < next; key += 2) frees.push_back({key});
  ASSERT_EQ(await(owner->write(frees)), Outcome::kOk);
  EXPECT_EQ(fill(frees.size() * kValueBytes * 3 / 4), Outcome::kOk);
  audit(sim);
}

TEST_F(Credit, AFullPoolKeepsItsLimitThoughServersRestartAtOnce) {
  start({.servers = 4, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  for (std::size_t round = 0; round < 12; ++round) {
    sim.start_server(round % 4);
    for (const Instant end = world.now() + 3s; world.now() < end; world.run_for(5ms)) fill();
    ASSERT_TRUE(sim.healthy());
    ASSERT_LE(sim.heap_bytes(), sim.limit_bytes()) << "round " << round;
  }
  sim.servers[0] = nullptr;
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
}

TEST_F(Credit, AFullPoolDoesNotSellTheRoomOfACopyThatRejoins) {
  start({.servers = 3, .shards = 1, .capacity_bytes = kMiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  ServerNode& sleeper = *sim.servers[holder(0, 0)];
  const std::size_t survivor = holder(0, 1);
  const auto is_member = [&] {
    return sim.record().shards[0].find_member(sleeper.id()) != nullptr;
  };
  hold_repairs();
  sleeper.pause();
  ASSERT_TRUE(eventually([&] { return !is_member(); }));
  sim.kill(3 - survivor - sim.index_of(sleeper.id()));
  // It is taken back only once the complaints about the survivor have lapsed.
  sim.network.block(owner->address(), server_address(survivor));
  owner->write({{0}});
  world.run_for(600ms);
  sleeper.resume();
  world.run_for(100ms);
  ASSERT_FALSE(is_member());
  heal();
  hold_repairs();
  for (const Instant end = world.now() + 5s; world.now() < end; world.run_for(5ms)) fill();
  ASSERT_TRUE(is_member());
  EXPECT_LE(sim.heap_bytes(), sim.limit_bytes());
}

TEST_F(Credit, ALoanThatTheNextJournalTakesOverIsStillReturned) {
  constexpr std::uint64_t kJournalBytes = 64 * kKiB;
  start({.servers = 2, .shards = 4, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  for (int round = 0; round < 6; ++round) {
    for (int journal = 0; journal < 2; ++journal) {
      ASSERT_EQ(await(owner->cover_journal(kJournalBytes)), Outcome::kOk) << "round " << round;
      owner->end_journal();
    }
    ASSERT_EQ(fill(), Outcome::kPoolFull);
    EXPECT_LE(sim.heap_bytes(), sim.limit_bytes()) << "round " << round;
  }
}

TEST_F(Credit, AnAllocationInAFullPoolDoesNotWaitOutALoanThatLasts) {
  start({.servers = 2, .shards = 4, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  ASSERT_EQ(await(owner->cover_journal(64 * kKiB)), Outcome::kOk);
  ASSERT_EQ(await(owner->write({{kKeys}})), Outcome::kOk);
  EXPECT_EQ(await(owner->write({{next, 100}}), 5s), Outcome::kPoolFull);
}

TEST_F(Credit, AnAllocationBehindALoanIsNotRefusedOnAnOldVerdict) {
  borrow_and_then_free_half();
  const Ticket allocation = owner->write({{next, kValueBytes}});
  world.run_for(10s);
  owner->end_journal();
  EXPECT_EQ(await(allocation), Outcome::kOk);
}

TEST_F(Credit, AnAllocationDoesNotWaitOutALoanOnceRoomHasAppeared) {
  borrow_and_then_free_half();
  const Outcome outcome = await(owner->write({{next, kValueBytes}}), 10s);
  EXPECT_EQ(outcome, Outcome::kOk);
}

// Expected to fail: journal/bugs/claimed-credit-passes-the-limit.md.
TEST_F(Credit, KnownBugWritesThatAPausedServerTookAreClaimedAgain) {
  start({.servers = 2, .shards = 1, .capacity_bytes = kMiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  for (Key key = kKeys; key < kKeys + 10; ++key)
    ASSERT_EQ(await(owner->write({{key}})), Outcome::kOk);
  ASSERT_EQ(fill(6 * kValueBytes), Outcome::kOk);
  sim.servers[1]->pause();
  sim.servers[0] = nullptr;
  for (int count = 0; count < 4; ++count) owner->write({{next++, kValueBytes}});
  world.run_for(3s);
  sim.servers[1]->resume();
  world.run_for(1s);
  const protocol::Balance held = sim.servers[1]->balance();
  const std::uint64_t promised = 2 * (held.used_bytes + held.credit_bytes);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(promised, sim.limit_bytes()), "promised");
}

/// A full pool's spare server restarts empty and pauses. It takes a copy as soon as it resumes.
class CreditOfANewServer : public Credit {
 protected:
  /// The heap's bytes, and the credit that the server has then sold.
  std::uint64_t promised_bytes(bool is_sent_an_allowance) {
    start({.servers = 3, .shards = 1, .capacity_bytes = kMiB});
    EXPECT_EQ(fill(), Outcome::kPoolFull);
    const std::size_t first = holder(0, 0);
    const std::size_t second = holder(0, 1);
    const std::size_t spare = 3 - first - second;
    // A new leader sends no allowance until it has heard the holders.
    if (!is_sent_an_allowance) {
      for (const std::size_t server : {first, second})
        sim.network.block(server_address(server), coordinator_address(0));
      sim.start_coordinator(0);
    }
    sim.start_server(spare);
    world.run_for(2s);
    sim.servers[spare]->pause();
    world.run_for(1s);
    heal();
    // Before it is called silent, and just after one of the leader's rounds.
    world.run_for(1570ms);
    sim.servers[spare]->resume();
    world.run_for(5ms);
    sim.kill(second);
    owner->write({{next, 8 * kValueBytes}});
    world.run_for(20ms);
    EXPECT_TRUE(shard(0).holds(sim.servers[spare]->id()));
    return sim.heap_bytes() + sim.servers[spare]->balance().credit_bytes;
  }
};

TEST_F(CreditOfANewServer, IsWithinTheLimitOnceItHasAnAllowance) {
  const std::uint64_t promised = promised_bytes(/*is_sent_an_allowance=*/true);
  EXPECT_LE(promised, sim.limit_bytes());
}

// Expected to fail: journal/bugs/new-server-sells-before-its-first-allowance.md.
TEST_F(CreditOfANewServer, KnownBugIsSoldBeforeItsFirstAllowance) {
  const std::uint64_t promised = promised_bytes(/*is_sent_an_allowance=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(promised, sim.limit_bytes()), "promised");
}

class CreditAfterAReturn : public Credit, public ::testing::WithParamInterface<int> {};

// The parameter is when the server drops them, in ms, between two of the leader's sweeps.
TEST_P(CreditAfterAReturn, IsNotSoldFromTheRoomOfOldCopiesThatARepairWasToUse) {
  start({.servers = 3, .shards = 64, .capacity_bytes = kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  const protocol::ServerId sleeper = sim.servers[2]->id();
  sim.network.block("*", server_address(2));
  sim.servers[2]->pause();
  world.run_for(5s);
  sim.forget(sleeper);
  const auto is_replaced = [&] {
    return sim.healthy() && sim.record().address_of(sleeper) == nullptr;
  };
  ASSERT_TRUE(world.run_until(is_replaced, 60s));
  hold_repairs();
  sim.kill(1);
  world.run_for(1s);
  sim.servers[2]->resume();
  // It reports its old copies, and only then hears that they have been replaced.
  world.run_for(std::chrono::milliseconds(10 + GetParam()));
  sim.network.unblock("*", server_address(2));
  std::uint64_t most_bytes = 0;
  for (const Instant end = world.now() + 2s; world.now() < end; world.run_for(5ms)) {
    owner->write({{next++, kValueBytes}});
    const protocol::Balance whole = sim.servers[0]->balance();
    most_bytes = std::max(most_bytes, 2 * (whole.used_bytes + whole.credit_bytes));
  }
  EXPECT_LE(most_bytes, sim.limit_bytes());
}

INSTANTIATE_TEST_SUITE_P(Moments, CreditAfterAReturn, ::testing::Range(25, 250, 50));

TEST_F(Credit, AnOldDiskDoesNotSellTheRoomOfWhatItLacks) {
  start({.servers = 2, .shards = 1, .capacity_bytes = kMiB, .disks = 2});
  ASSERT_EQ(fill(700 * kKiB), Outcome::kOk);
  world.run_for(2s);
  const SimulatedDisk::Image image = sim.disk(1)->image();
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  sim.coordinators[0] = nullptr;
  sim.spoil_disk(1, [&](SimulatedDisk& disk) { disk.restore(image); });
  sim.start_server(1);
  world.run_for(2s);
  owner->write({{next, 8 * kValueBytes}});
  world.run_for(50ms);
  const std::uint64_t promised = sim.heap_bytes() + sim.servers[1]->balance().credit_bytes;
  EXPECT_LE(promised, sim.limit_bytes());
}

// Expected to fail: journal/bugs/loan-and-repair-wait-for-each-other.md.
TEST_F(Credit, KnownBugACrashedBorrowersWritesHoldUpARepair) {
  constexpr std::uint64_t kJournalBytes = 300 * kKiB;
  start({.servers = 3, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  Owner& borrower = start_other_heap(0, 0);
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  ASSERT_EQ(await(borrower.cover_journal(kJournalBytes)), Outcome::kOk);
  for (std::uint64_t bytes = 0; bytes < 3 * kJournalBytes; bytes += kValueBytes)
    ASSERT_EQ(await(borrower.write({{kOtherKeys + next++, kValueBytes, false}})), Outcome::kOk);
  const protocol::HeapId crashed = borrower.record().heap;
  sim.crash(borrower);
  sim.kill(0);
  const bool heals = eventually([&] {
    const auto is_on_survivors = [&](const protocol::Shard& shard) {
      return shard.settled() && shard.holds(sim.servers[1]->id()) &&
             shard.holds(sim.servers[2]->id());
    };
    return std::ranges::all_of(owner->record().shards, is_on_survivors) &&
           std::ranges::all_of(sim.servers[1]->record(crashed)->shards, is_on_survivors);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(heals), "heals");
}

TEST_F(Credit, AFullPoolOfLargeShardsHasRoomToRepair) {
  start({.servers = 4, .shards = 4, .capacity_bytes = kMiB, .rebalance = true});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  sim.servers[0] = nullptr;
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
}

TEST_F(Credit, ThatOneMemberHasGrantedIsKeptUntilTheOtherHas) {
  start({.shards = 64, .capacity_bytes = 256 * kMiB});
  sim.network.set_weather({.latency = 10ms});
  for (int round = 0; round < 8; ++round) {
    const Ticket write = owner->write({{next++, 4 * kMiB}});
    EXPECT_TRUE(world.run_until([&] { return write->paid; }, 200ms));
    ASSERT_EQ(await(write), Outcome::kOk);
    world.run_for(1s);
  }
}

TEST_F(Credit, ForAMemberThatIsOutOfReachIsHeldOnTheOtherWhileNoLeaderCountsIt) {
  start({.servers = 2, .shards = 1, .capacity_bytes = 4 * kMiB});
  world.run_for(2s);
  sim.coordinators[0] = nullptr;
  sim.servers[1]->pause();
  constexpr std::size_t kLargeBytes = 200'000;
  const Ticket write = owner->write({{kKeys, kLargeBytes}}, 5s);
  ASSERT_TRUE(eventually([&] { return write->paid; }));
  EXPECT_GE(sim.servers[0]->balance().credit_bytes, 2 * kLargeBytes);
}

TEST_F(Credit, ThatOneMemberHasGrantedIsNotAskedOfTheQuotaAgain) {
  start({.servers = 2, .shards = 1});
  set_quota(5 * kMiB);
  world.run_for(2s);
  // One member's allowance is late, so the other's grant has been counted by then.
  sim.network.block(coordinator_address(0), server_address(1));
  world.after(700ms, [&] { heal(); });
  EXPECT_EQ(await(owner->write({{kKeys, 2 * kMiB}}, 2s)), Outcome::kOk);
  EXPECT_EQ(await(owner->write({{kKeys + 1, kMiB / 2}})), Outcome::kPoolFull);
}

// Expected to fail: journal/bugs/cut-off-program-gets-pool-full.md.
TEST_F(Credit, KnownBugAnOwnerThatIsCutOffWhileItWaitsIsToldThatThePoolIsFull) {
  start({.servers = 2, .shards = 1}, {.timeout = 1s});
  set_quota(5 * kMiB);
  world.run_for(2s);
  sim.network.block(coordinator_address(0), server_address(1));
  const Ticket write = owner->write({{kKeys, 2 * kMiB}});
  world.run_for(200ms);
  heal();
  sim.network.block(owner->address(), "*");
  const Outcome outcome = await(write);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, Outcome::kPoolFull), "outcome");
}

TEST_F(Credit, AHurriedWriteWaitsForAnAllowanceThatIsOnItsWay) {
  start({.servers = 2, .shards = 1});
  set_quota(5 * kMiB);
  world.run_for(2s);
  ASSERT_EQ(await(owner->close(false)), Outcome::kOk);  // It has bought a reserve.
  reopen();
  world.run_for(2s);
  sim.network.block(coordinator_address(0), server_address(1));
  world.after(700ms, [&] { heal(); });
  EXPECT_EQ(await(owner->pay_in_a_hurry(kKeys, 2 * kMiB)), Outcome::kOk);
  sim.coordinators[0] = nullptr;
  EXPECT_EQ(await(owner->pay_in_a_hurry(kKeys, 2 * kMiB), 500ms), Outcome::kUnavailable);
}

TEST_F(Credit, RoomThatANewLeaderCannotCountIsWaitedForAndNotCalledFull) {
  start({.servers = 4, .shards = 1, .capacity_bytes = 4 * kMiB}, {.timeout = 10s});
  Owner& other = sim.start_owner({.heap = "other"});
  ASSERT_TRUE(eventually([&] { return other.opened() == Outcome::kOk; }));
  std::vector<std::size_t> sleepers;
  for (const protocol::Member& member : other.record().shards[0].members) {
    ASSERT_EQ(owner->record().shards[0].find_member(member.server), nullptr);
    sleepers.push_back(sim.index_of(member.server));
  }
  for (const std::size_t server : sleepers) sim.servers[server]->pause();
  world.run_for(5s);
  sim.start_coordinator(0);
  world.run_for(5s);
  ASSERT_FALSE(sim.coordinators[0]->stands_still());

  EXPECT_EQ(await(owner->write({{next, kMiB}})), Outcome::kUnavailable);
  const Ticket write = owner->write({{next, kMiB}});
  world.run_for(5s);
  for (const std::size_t server : sleepers) sim.servers[server]->resume();
  EXPECT_EQ(await(write), Outcome::kOk);
}

enum class Silence : std::uint8_t { kPause, kFirewall };

/// Every copy of some shard falls silent. The flag restarts the leader, which so forgets its size.
class SilentShard : public Credit, public ::testing::WithParamInterface<std::tuple<Silence, bool>> {
 protected:
  static bool leader_is_new() { return std::get<bool>(GetParam()); }

  void silence(std::size_t server) {
    if (std::get<Silence>(GetParam()) == Silence::kPause) {
      sim.servers[server]->pause();
    } else {
      sim.network.reject(server_address(server));
    }
    silent.push_back(server);
  }

  void let_the_leader_judge() {
    world.run_for(10s);
    if (!leader_is_new()) return;
    sim.start_coordinator(0);
    world.run_for(10s);
  }

  void wake() {
    for (const std::size_t server : silent) {
      if (std::get<Silence>(GetParam()) == Silence::kPause) {
        sim.servers[server]->resume();
      } else {
        sim.network.end_rejection(server_address(server));
      }
    }
    world.run_for(10s);
  }

  void fill_over_half_of_three_servers() {
    start({.servers = 3, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB},
          {.timeout = 5s});
    ASSERT_EQ(fill(sim.limit_bytes() * 3 / 10), Outcome::kOk);
    bytes_before = sim.heap_bytes();
    world.run_for(1s);
  }

  void buy_all_and_expect_the_limit() {
    for (Ticket write; !write || write->paid; ++next) {
      write = owner->write({{next, kValueBytes}});
      eventually([&] { return write->paid || write->outcome != Outcome::kPending; });
    }
    wake();
    EXPECT_TRUE(sim.healthy());
    EXPECT_LE(sim.heap_bytes(), sim.limit_bytes());
    EXPECT_GT(sim.heap_bytes(), bytes_before * 21 / 20) << "the other room was not for sale";
    EXPECT_EQ(fill(), Outcome::kPoolFull);
    EXPECT_GT(sim.heap_bytes(), sim.limit_bytes() * 9 / 10);
  }

  std::vector<std::size_t> silent;
  std::uint64_t bytes_before = 0;
};

TEST_P(SilentShard, OnAMemberCountsTowardThePoolsLimit) {
  fill_over_half_of_three_servers();
  sim.start_server(2);
  silence(1);
  let_the_leader_judge();
  buy_all_and_expect_the_limit();
}

TEST_P(SilentShard, OnAnOustedCopyCountsTowardThePoolsLimit) {
  fill_over_half_of_three_servers();
  hold_repairs();
  silence(1);
  world.run_for(10s);
  sim.start_server(2);
  for (std::size_t from = 0; from < 3; ++from) {
    for (std::size_t to = 0; to < 3; ++to) {
      sim.network.unblock(server_address(from), server_address(to));
    }
  }
  let_the_leader_judge();
  buy_all_and_expect_the_limit();
}

TEST_P(SilentShard, CountsTowardItsQuota) {
  constexpr std::uint64_t kQuotaBytes = 8 * kMiB;
  start({.servers = 6, .shards = 1}, {.timeout = 5s});
  set_quota(kQuotaBytes);
  Owner& other = start_other_heap(1, 2 * kMiB);
  world.run_for(1s);
  for (const protocol::Member& member : other.record().shards[0].members) {
    ASSERT_EQ(owner->record().shards[0].find_member(member.server), nullptr);
    silence(sim.index_of(member.server));
  }
  let_the_leader_judge();
  // Room that is held back on a guess is no reason to say that the quota is used up.
  EXPECT_EQ(fill(), leader_is_new() ? Outcome::kUnavailable : Outcome::kPoolFull);
  wake();
  ASSERT_TRUE(sim.healthy());
  EXPECT_LE(sim.balance().used_bytes, kQuotaBytes);
  EXPECT_EQ(fill(), Outcome::kPoolFull);
  EXPECT_GT(sim.balance().used_bytes, kQuotaBytes * 9 / 10);
}

TEST_P(SilentShard, CountsTowardAQuotaThatWasFullAlready) {
  constexpr std::uint64_t kQuotaBytes = 8 * kMiB;
  start({.servers = 6, .shards = 1}, {.timeout = 5s});
  set_quota(kQuotaBytes);
  Owner& other = start_other_heap(1, 2 * kMiB);
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  ASSERT_LE(sim.balance().used_bytes, kQuotaBytes);
  for (const protocol::Member& member : other.record().shards[0].members) {
    ASSERT_EQ(owner->record().shards[0].find_member(member.server), nullptr);
    silence(sim.index_of(member.server));
  }
  let_the_leader_judge();
  fill();
  wake();
  ASSERT_TRUE(sim.healthy());
  EXPECT_LE(sim.balance().used_bytes, kQuotaBytes);
}

INSTANTIATE_TEST_SUITE_P(Silences, SilentShard,
                         ::testing::Combine(::testing::Values(Silence::kPause, Silence::kFirewall),
                                            ::testing::Bool()));

TEST_F(Credit, ALostShardTakesNoRoomUnderANewLeader) {
  constexpr std::uint64_t kQuotaBytes = 8 * kMiB;
  start({.servers = 6, .shards = 1}, {.timeout = 5s});
  set_quota(kQuotaBytes);
  Owner& other = start_other_heap(1, 2 * kMiB);
  for (const protocol::Member& member : other.record().shards[0].members) {
    sim.servers[sim.index_of(member.server)] = nullptr;
  }
  ASSERT_TRUE(eventually([&] { return other.record().shards[0].lost; }));
  // It has no proof that the servers have died.
  sim.start_coordinator(0);
  world.run_for(10s);
  EXPECT_EQ(fill(), Outcome::kPoolFull);
  EXPECT_GT(sim.balance().used_bytes, kQuotaBytes * 9 / 10);
}

/// The other heap's repair has copied most of its only shard when the source falls silent.
class PausedRepair : public Credit {
 protected:
  static constexpr Key kValues = 250;

  void pause_a_repair() {
    Owner& other = start_other_heap(kValues, kValueBytes);
    const std::vector<protocol::Member> members = other.record().shards[0].members;
    for (const protocol::Member& member : members) {
      ASSERT_EQ(owner->record().shards[0].find_member(member.server), nullptr);
    }
    world.run_for(1s);
    sim.start_server(sim.index_of(members[0].server));
    const auto has_most = [&](const auto& server) {
      return server->id() != members[1].server &&
             server->shard_bytes(other.record().heap, 0) > kValues * kValueBytes * 8 / 10;
    };
    ASSERT_TRUE(eventually([&] { return std::ranges::any_of(sim.servers, has_most); }));
    source = sim.find_server(members[1].server);
    source->pause();
    world.run_for(10s);
  }

  void expect_a_wait_and_then_room(std::uint64_t bytes) {
    EXPECT_NE(fill(bytes), Outcome::kPoolFull);
    source->resume();
    world.run_for(10s);
    EXPECT_EQ(fill(bytes - std::min(bytes, (next - kKeys) * kValueBytes)), Outcome::kOk);
  }

  ServerNode* source = nullptr;
};

TEST_F(PausedRepair, DoesNotMakeAQuotaFull) {
  start({.servers = 6, .shards = 1}, {.timeout = 5s});
  set_quota(8 * kMiB);
  pause_a_repair();
  expect_a_wait_and_then_room(kMiB);
}

TEST_F(PausedRepair, DoesNotMakeThePoolFull) {
  start({.servers = 4, .shards = 1, .capacity_bytes = 4 * kMiB}, {.timeout = 5s});
  pause_a_repair();
  expect_a_wait_and_then_room(kMiB);
}

TEST_F(Credit, OneLargeValueIsNotTakenToLieInEachSilentShard) {
  start({.servers = 5, .shards = 64}, {.timeout = 5s});
  set_quota(16 * kMiB);
  Owner& other = start_other_heap(1, 3 * kMiB);
  // The pair of servers with the most shards, of those that lack the large value.
  std::map<std::set<protocol::ServerId>, int> pairs;
  const auto pair_of = [](const protocol::Shard& shard) {
    return std::set{shard.members[0].server, shard.members[1].server};
  };
  for (const protocol::Shard& shard : other.record().shards) ++pairs[pair_of(shard)];
  pairs.erase(pair_of(other.record().shards[other.shard_of(kOtherKeys)]));
  const auto& [pair, shards] =
      *std::ranges::max_element(pairs, {}, [](const auto& entry) { return entry.second; });
  ASSERT_GE(shards, 3);
  for (const protocol::ServerId server : pair) sim.find_server(server)->pause();
  world.run_for(10s);
  sim.start_coordinator(0);
  world.run_for(10s);

  Owner& late = sim.start_owner({.heap = "late", .timeout = 5s});
  ASSERT_TRUE(eventually([&] { return late.opened() == Outcome::kOk; }));
  EXPECT_EQ(await(late.write({{2 * kOtherKeys, kMiB}})), Outcome::kOk);
}

TEST_F(Credit, ATinyHeapOnSilentServersLetsItsTenantGrowUnderANewLeader) {
  start({.servers = 6, .shards = 1}, {.timeout = 5s});
  set_quota(64 * kMiB);
  for (const protocol::Member& member : start_other_heap(1, 100).record().shards[0].members) {
    ASSERT_EQ(owner->record().shards[0].find_member(member.server), nullptr);
    sim.find_server(member.server)->pause();
  }
  world.run_for(10s);
  sim.start_coordinator(0);
  world.run_for(10s);
  EXPECT_EQ(fill(4 * kMiB), Outcome::kOk);
}

TEST_F(Credit, AQuotaCountsWhatASilentHeapGainedBetweenLeaders) {
  constexpr std::uint64_t kQuotaBytes = 16 * kMiB;
  start({.servers = 6, .shards = 1}, {.timeout = 5s});
  set_quota(kQuotaBytes);
  Owner& other = start_other_heap(1, 2 * kMiB);
  world.run_for(5s);
  sim.coordinators[0] = nullptr;
  ASSERT_EQ(await(other.write({{kOtherKeys + 1, kMiB * 3 / 4}})), Outcome::kOk);
  const std::vector<protocol::Member> members = other.record().shards[0].members;
  for (const protocol::Member& member : members) {
    ASSERT_EQ(owner->record().shards[0].find_member(member.server), nullptr);
    sim.find_server(member.server)->pause();
  }
  for (int leader = 0; leader < 2; ++leader) {
    sim.start_coordinator(0);
    world.run_for(10s);
  }
  EXPECT_EQ(fill(kMiB), Outcome::kOk);
  EXPECT_EQ(fill(), Outcome::kUnavailable);
  for (const protocol::Member& member : members) sim.find_server(member.server)->resume();
  world.run_for(10s);
  EXPECT_LE(sim.balance().used_bytes, kQuotaBytes);
  EXPECT_EQ(fill(), Outcome::kPoolFull);
  EXPECT_GT(sim.balance().used_bytes, kQuotaBytes * 9 / 10);
}

// Expected to fail: journal/bugs/forgotten-server-returns-to-a-full-pool.md.
TEST_F(Credit, KnownBugForgottenServersThatReturnTakeThePoolPastItsLimit) {
  start({.servers = 4, .shards = 1, .capacity_bytes = 4 * kMiB}, {.timeout = 5s});
  const std::vector<protocol::Member> members =
      start_other_heap(400, kValueBytes).record().shards[0].members;
  for (const protocol::Member& member : members) {
    ASSERT_EQ(owner->record().shards[0].find_member(member.server), nullptr);
    sim.find_server(member.server)->pause();
  }
  world.run_for(10s);
  for (const protocol::Member& member : members) sim.forget(member.server);
  world.run_for(5s);
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  for (const protocol::Member& member : members) sim.find_server(member.server)->resume();
  world.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(sim.balance().used_bytes, sim.limit_bytes()), "limit_bytes");
}

TEST_F(Credit, AllowancesThatRunOutWhileNoLeaderActsAreNoFullPool) {
  start({.servers = 4, .shards = 1, .capacity_bytes = 4 * kMiB}, {.timeout = 5s});
  world.run_for(2s);
  sim.coordinators[0] = nullptr;
  EXPECT_EQ(fill(), Outcome::kUnavailable);

  for (const auto& server : sim.servers) {
    if (shard(0).find_member(server->id()) == nullptr) server->pause();
  }
  sim.start_coordinator(0);
  EXPECT_EQ(fill(), Outcome::kUnavailable);
  ASSERT_TRUE(sim.coordinators[0]->stands_still());

  for (const auto& server : sim.servers) server->resume();
  EXPECT_EQ(fill(kMiB / 2), Outcome::kOk);
}

TEST_F(Credit, ADeposedLeadersAllowanceIsIgnored) {
  start({.servers = 4, .coordinators = 2, .shards = 64, .page_bytes = 64 * kKiB});
  const std::size_t first = sim.coordinators[0]->leads() ? 0 : 1;
  sim.network.block(coordinator_address(first), "*");
  set_quota(64 * kMiB, first);
  ASSERT_TRUE(eventually([&] { return sim.coordinators[1 - first]->leads(); }));
  world.run_for(1s);
  set_quota(4 * kMiB, 1 - first);
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  world.run_for(5s);
  heal();
  world.run_for(1s);
  EXPECT_EQ(fill(kMiB), Outcome::kPoolFull);
}

class DirtyCredit : public Credit {
 protected:
  /// Pays for new keys until the pool is full, and writes none of them before `flush_at`.
  void fill_without_writing(Instant flush_at) {
    for (Ticket write; !write || write->paid; ++next) {
      write = owner->write({{next, kValueBytes}}, flush_at - world.now());
      eventually([&] { return write->paid || write->outcome != Outcome::kPending; });
    }
    ASSERT_LT(world.now(), flush_at);
  }

  /// Another heap takes whatever room appears.
  void start_rival() {
    rival = &sim.start_owner({.heap = "rival"});
    ASSERT_TRUE(eventually([&] { return rival->opened() == Outcome::kOk; }));
    let_rival_write();
  }

  void let_rival_write() {
    if (!rivals_write || rivals_write->outcome != Outcome::kPending) {
      // The model knows of one heap, so these keys are kept apart from its own.
      rivals_write = rival->write({{1'000'000 + next++, kValueBytes}});
    }
    world.after(2ms, [this] { let_rival_write(); });
  }

  void flush_and_expect_the_limit(Instant flush_at) {
    world.run_for(flush_at + 5s - world.now());
    EXPECT_EQ(owner->pending_calls(), 0U);
    EXPECT_LE(sim.balance().used_bytes, sim.limit_bytes());
    EXPECT_GT(sim.balance().used_bytes, sim.limit_bytes() * 9 / 10);
  }

  Owner* rival = nullptr;
  Ticket rivals_write;
};

TEST_F(DirtyCredit, FollowsAShardThatMoves) {
  start({.servers = 5, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  const Instant flush_at = world.now() + 60s;
  fill_without_writing(flush_at);
  start_rival();
  sim.drain(0, true);
  world.run_for(2s);
  sim.drain(0, false);
  flush_and_expect_the_limit(flush_at);
}

TEST_F(DirtyCredit, IsNotSoldAgainWhileItsOwnerIsCutOff) {
  start({.servers = 2, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  const Instant flush_at = world.now() + 20s;
  for (; next < kKeys + 20; ++next) owner->write({{next, kValueBytes}}, flush_at - world.now());
  world.run_for(1s);
  sim.network.block("*", owner->address());
  for (const auto& server : sim.servers) sim.network.reset_streams(server->address());
  world.run_for(10ms);
  sim.network.block(owner->address(), "*");
  start_rival();
  world.run_for(10s);
  heal();
  world.run_for(flush_at + 1s - world.now());
  ASSERT_EQ(owner->pending_calls(), 0U);
  EXPECT_LE(sim.balance().used_bytes, sim.limit_bytes());
}

TEST_F(DirtyCredit, FollowsAShardThatIsRepaired) {
  start({.servers = 4, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  const Instant flush_at = world.now() + 60s;
  fill_without_writing(flush_at);
  start_rival();
  sim.start_server(0);
  flush_and_expect_the_limit(flush_at);
}

TEST_F(DirtyCredit, CountsForANewMemberWhoseOrderWaitsForEtcd) {
  start({.servers = 2, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB},
        {.timeout = 5s});
  ASSERT_EQ(fill(sim.limit_bytes() * 4 / 10), Outcome::kOk);
  sim.servers[1] = nullptr;
  world.run_for(2s);
  sim.network.block(kEtcdAddress, coordinator_address(0));
  sim.start_server(1);
  const Instant flush_at = world.now() + 20s;
  fill_without_writing(flush_at);
  heal();
  flush_and_expect_the_limit(flush_at);
}

TEST_F(Credit, AFullPoolKeepsItsLimitThoughOustedCopiesAreDropped) {
  start({.servers = 4, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  for (std::size_t round = 0; round < 8; ++round) {
    sim.network.block(owner->address(), server_address(round % 4));
    for (Key key = kKeys; key < 2 * kKeys; ++key) owner->write({{key, kValueBytes, false}});
    world.after(2200ms, [&] { heal(); });
    for (const Instant end = world.now() + 8s; world.now() < end; world.run_for(5ms)) fill();
    ASSERT_LE(sim.heap_bytes(), sim.limit_bytes()) << "round " << round;
  }
}

TEST_F(Credit, ServersThatWereOnceOutOfReachAreRoomLikeAnyOther) {
  start({.servers = 5,
         .shards = 64,
         .capacity_bytes = 4 * kMiB,
         .page_bytes = 64 * kKiB,
         .rebalance = true});
  ASSERT_EQ(fill(sim.limit_bytes() * 55 / 200), Outcome::kOk);
  for (std::size_t server = 0; server < 2; ++server) {
    sim.network.block(owner->address(), server_address(server));
    ASSERT_EQ(fill(64 * kKiB), Outcome::kOk);
    ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
    heal();
  }
  sim.servers[2]->pause();
  // Four servers are left, and this takes them to nine tenths of what they allow.
  const std::uint64_t allowed = sim.limit_bytes() - 4 * kMiB;
  EXPECT_EQ(fill(((allowed * 9 / 10) - sim.heap_bytes()) / 2), Outcome::kOk);
}

TEST_F(Credit, AnOustedCopyAndItsReplacementCountOnce) {
  start({.servers = 4, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(sim.limit_bytes() * 80 / 200), Outcome::kOk);
  hold_repairs();
  sim.network.block(owner->address(), server_address(0));
  ASSERT_EQ(fill(kMiB / 8), Outcome::kOk);
  ASSERT_FALSE(sim.healthy());
  EXPECT_EQ(fill(sim.limit_bytes() * 5 / 200), Outcome::kOk);
}

TEST_F(Credit, CopiesThatWaitForASlowEtcdToDropThemDoNotMakeThePoolFull) {
  start({.servers = 4, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(sim.limit_bytes() * 80 / 200), Outcome::kOk);
  hold_repairs();
  sim.network.block(owner->address(), server_address(0));
  ASSERT_EQ(fill(kMiB / 8), Outcome::kOk);
  ASSERT_FALSE(sim.healthy());
  world.run_for(1s);
  heal();
  sim.network.block(coordinator_address(0), kEtcdAddress);
  world.after(1500ms, [&] { heal(); });
  world.run_for(300ms);
  EXPECT_EQ(fill(sim.limit_bytes() * 5 / 200), Outcome::kOk);
}

TEST_F(Credit, ClaimsForWritesThatHadLandedAreNotSpentOnNewOnes) {
  start({.servers = 2, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  constexpr Key kBatch = 20;
  std::vector<Change> frees;
  std::vector<Change> writes;
  for (Key key = kKeys; key < kKeys + kBatch; ++key) {
    frees.push_back({key});
    writes.push_back({key, kValueBytes});
  }
  ASSERT_EQ(await(owner->write(frees)), Outcome::kOk);
  world.run_for(2s);
  const Ticket write = owner->write(writes, 100ms);
  ASSERT_TRUE(eventually([&] { return write->paid; }));
  world.run_for(90ms);
  // The writes land, but their answers are lost with the connections.
  sim.network.block("*", owner->address());
  world.run_for(20ms);
  sim.network.reset_streams(owner->address());
  heal();
  ASSERT_EQ(await(write), Outcome::kOk);
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  EXPECT_LE(sim.heap_bytes(), sim.limit_bytes());
}

TEST_F(Credit, AnOwnerThatHasJustFreedSpaceGivesTheLeaderTimeToHearOfIt) {
  start({.servers = 4, .shards = 64, .page_bytes = 64 * kKiB});
  set_quota(4 * kMiB);
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  // This keeps the leader refusing, as late reports would.
  set_quota(0);
  std::vector<Change> frees;
  for (Key key = kKeys; key < next; ++key) frees.push_back({key});
  ASSERT_EQ(await(owner->write(frees)), Outcome::kOk);
  world.run_for(300ms);
  world.after(200ms, [&] { set_quota(4 * kMiB); });
  EXPECT_EQ(fill(kMiB), Outcome::kOk);
}

TEST_F(Credit, AFullPoolRefusesPromptlyEvenWithNoCoordinator) {
  start({.servers = 4, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
  const auto time_to_refuse = [&](int times) {
    const Instant start = world.now();
    for (int index = 0; index < times; ++index) EXPECT_EQ(fill(), Outcome::kPoolFull);
    return (world.now() - start) / times;
  };
  time_to_refuse(100);
  EXPECT_LT(time_to_refuse(100), 30ms);
  sim.coordinators[0] = nullptr;
  EXPECT_LT(time_to_refuse(100), 150ms);
  world.run_for(10s);
  EXPECT_LT(time_to_refuse(1), 1500ms);
}

TEST_F(Credit, AProgramThatKeepsAskingIsRefusedAtOnceUntilThereIsRoom) {
  start({.servers = 4, .shards = 64, .page_bytes = 64 * kKiB});
  set_quota(4 * kMiB);
  const auto ask_often = [&](int times) {
    int waits = 0;
    for (int index = 0; index < times; ++index, world.run_for(1ms)) {
      const Instant asked = world.now();
      EXPECT_EQ(fill(), Outcome::kPoolFull);
      waits += world.now() > asked + 30us ? 1 : 0;  // That is one turn of the session.
    }
    return waits;
  };
  ask_often(100);
  EXPECT_EQ(ask_often(1000), 0);

  set_quota(8 * kMiB);
  const Instant raised = world.now();
  while (fill(kValueBytes) != Outcome::kOk && world.now() < raised + 1s) world.run_for(1ms);
  EXPECT_LT(world.now() - raised, 250ms);
  EXPECT_EQ(fill(kMiB), Outcome::kOk);
  audit(sim);
}

TEST_F(Credit, OneRefusalDoesNotOutliveItsCause) {
  start({.servers = 4, .shards = 64, .page_bytes = 64 * kKiB});
  set_quota(4 * kMiB);
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  set_quota(8 * kMiB);
  EXPECT_EQ(fill(kMiB), Outcome::kOk);
}

class IdleCredit : public Credit {
 protected:
  /// Eight other heaps, which hold up to 512 KiB of credit each and store nothing.
  void SetUp() override {
    start({.servers = 4, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
    for (int index = 0; index < 8; ++index) sim.start_owner({.heap = std::to_string(index)});
    world.run_for(3s);
    ASSERT_GT(sim.balance().credit_bytes, 3 * kMiB);
  }

  /// The capacity less the repair headroom.
  static constexpr std::uint64_t kUsableBytes = 23 * kMiB / 2;
};

TEST_F(IdleCredit, IsRecalledBeforeAnAllocationFails) {
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  EXPECT_GT(sim.balance().used_bytes, kUsableBytes * 90 / 100);
}

TEST_F(IdleCredit, IsRecalledForATenantsQuota) {
  set_quota(6 * kMiB);
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  EXPECT_GT(sim.balance().used_bytes, 6 * kMiB * 85 / 100);
  EXPECT_LE(sim.balance().used_bytes, 6 * kMiB);
}

TEST_F(IdleCredit, OfPausedOwnersEndsInPoolFullAndNotInAWait) {
  for (const auto& other : sim.owners) {
    if (other.get() != owner) other->pause();
  }
  const Instant start = world.now();
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  EXPECT_LT(world.now() - start, 15s);
}

TEST_F(IdleCredit, ComesBackToAHeapThatNeedsItAgain) {
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  ASSERT_EQ(await(owner->close(true)), Outcome::kOk);
  EXPECT_EQ(await(sim.owners.back()->write({{next, kValueBytes}})), Outcome::kOk);
}

TEST_F(Credit, OwnersFallQuietInAFullPoolHoweverSlowItsAnswers) {
  start({.servers = 8, .shards = 64, .capacity_bytes = kMiB, .page_bytes = 64 * kKiB});
  ASSERT_EQ(fill(), Outcome::kPoolFull);
  sim.network.set_weather({.latency = 50ms});
  const Owner& late = sim.start_owner({.heap = "late"});
  world.run_for(10s);
  ASSERT_EQ(late.opened(), Outcome::kOk);
  const std::uint64_t frames = late.frames_received();
  world.run_for(10s);
  EXPECT_EQ(late.frames_received(), frames);
}

TEST_F(Credit, OneFullServerInAPoolWithRoomFailsNoAllocation) {
  start({.shards = 16, .capacity_bytes = 2 * kMiB, .page_bytes = 64 * kKiB});
  for (int added = 0; added < 3; ++added) sim.add_server(32 * kMiB);
  EXPECT_EQ(fill(12 * kMiB), Outcome::kOk);
  audit(sim);
}

TEST_F(Credit, ASteadyLoadSoonStopsWaitingEvenInASmallPool) {
  start({.shards = 64, .capacity_bytes = 16 * kMiB});
  const auto load = [&](int objects) {
    for (int index = 0; index < objects; ++index) {
      owner->write({{next++, 300}});
      world.run_for(20us);
    }
  };
  load(5000);
  const std::uint64_t waits_at_first = owner->credit_waits();
  load(15'000);
  EXPECT_EQ(owner->credit_waits(), waits_at_first);
}

TEST_F(Credit, AQuotaCountsWhatAMemberThatIsOutOfReachHasYetToTake) {
  start({.servers = 2, .shards = 64, .page_bytes = 64 * kKiB});
  set_quota(16 * kMiB);
  world.run_for(2s);
  sim.network.block(owner->address(), server_address(1));
  for (bool paid = true; paid;) {
    const Ticket write = owner->write({{next++, kValueBytes}}, 15s);
    world.run_until([&] { return write->paid || write->outcome != Outcome::kPending; }, 20s);
    paid = write->paid;
    world.run_for(1ms);
  }
  heal();
  ASSERT_TRUE(eventually([&] { return owner->pending_calls() == 0; }));
  EXPECT_LE(sim.balance().used_bytes, 18 * kMiB);
  EXPECT_GT(sim.balance().used_bytes, 14 * kMiB);
}

TEST_F(Credit, OverchargesComeBack) {
  start({.capacity_bytes = kMiB});
  for (int round = 0; round < 200; ++round) {
    std::array<Ticket, 8> writes;
    for (Ticket& write : writes) write = owner->write({{0, 100'000}});
    for (const Ticket& write : writes) ASSERT_EQ(await(write), Outcome::kOk);
  }
}

TEST_F(Credit, AnIdleHeapHoldsLittleAndACrashedOneNone) {
  start({.shards = 64});
  ASSERT_EQ(fill(16 * kMiB), Outcome::kOk);
  EXPECT_GT(sim.balance().credit_bytes, kMiB);
  world.run_for(3s);
  EXPECT_LT(sim.balance().credit_bytes, kMiB);
  world.run_for(5s);
  EXPECT_TRUE(owner->asleep());
  crash_owner();
  world.run_for(10ms);
  EXPECT_EQ(sim.balance().credit_bytes, 0);
}

TEST_F(Credit, OutlastsLinksThatALivingOwnerHangsUp) {
  start({.shards = 1});
  owner->write({{next, kMiB}}, 60s);
  world.run_for(1s);
  sim.network.block("*", owner->address());
  world.run_for(30s);
  EXPECT_GT(sim.balance().credit_bytes, 2 * kMiB);
}

class CrashedCredit : public Credit {
 protected:
  void SetUp() override {
    start({.shards = 64});
    ASSERT_EQ(fill(16 * kMiB), Outcome::kOk);
    EXPECT_GT(sim.balance().credit_bytes, kMiB);
    world.run_for(3s);
    EXPECT_LT(sim.balance().credit_bytes, kMiB);
    world.run_for(5s);
    EXPECT_TRUE(owner->asleep());
    idle_bytes = sim.balance().credit_bytes;
  }
  void crash_and_reopen() {
    crash_owners_machine();
    world.run_for(10s);
    EXPECT_EQ(sim.balance().credit_bytes, idle_bytes);
    // The new owner reaches no server, so the open alone must cancel the credit.
    owner = &sim.start_owner({});
    for (const auto& server : sim.servers) sim.network.block(owner->address(), server->address());
    world.run_for(100ms);
    EXPECT_EQ(sim.balance().credit_bytes, 0);
    heal();
    ASSERT_TRUE(eventually([&] { return owner->opened() == Outcome::kOk; }));
  }

  std::uint64_t idle_bytes = 0;
};

TEST_F(CrashedCredit, IsAsLittleAsAnIdleHeapsAndReturnsAtTheNextOpen) { crash_and_reopen(); }

TEST_F(CrashedCredit, ReturnsWhenTheHeapIsRemoved) {
  const std::string name = owner->record().name;
  crash_owners_machine();
  world.run_for(10s);
  sim.coordinators[0]->call(
      "heap.remove",
      fmt::format(R"({{"tenant": "{}", "heap": "{}", "force": true}})", kTenant, name));
  world.run_for(100ms);
  EXPECT_EQ(sim.balance().credit_bytes, 0);
}

TEST_F(CrashedCredit, IsNotLeftByACloseThoughNoLeaderHearsOfIt) {
  sim.coordinators[0] = nullptr;
  owner->close(false);
  world.run_for(10ms);
  EXPECT_EQ(sim.balance().credit_bytes, 0);
}

/// An owner crashes with writes that it has paid for and not sent, and another heap fills the pool.
class CreditOfABusyCrash : public Credit {
 protected:
  void SetUp() override {
    start({.servers = 4, .shards = 64, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
    for (; next < kKeys + 500; ++next) owner->write({{next, kValueBytes}}, 20s);
    world.run_for(5s);
  }

  void fill_other_heap() {
    world.run_for(60s);
    Owner& other = start_other_heap(0, 0);
    Key key = kOtherKeys;
    Outcome outcome = Outcome::kOk;
    while (outcome == Outcome::kOk) outcome = await(other.write({{key++, kValueBytes}}), 40s);
    ASSERT_EQ(outcome, Outcome::kPoolFull);
  }
};

TEST_F(CreditOfABusyCrash, GoesToOthers) {
  crash_owner();
  fill_other_heap();
  EXPECT_GT(sim.balance().used_bytes, sim.limit_bytes() * 85 / 100);
}

TEST_F(CreditOfABusyCrash, OfAMachineComesBackWhenAnOperatorReleasesItsHeap) {
  const protocol::HeapRecord crashed = owner->record();
  crash_owners_machine();
  for (const Instant end = world.now() + 5s; world.now() < end; world.run_for(50ms)) {
    sim.call("heap.release",
             fmt::format(R"({{"heap": "heap", "owner_epoch": {}}})", crashed.owner_epoch));
  }
  fill_other_heap();
  EXPECT_GT(sim.balance().used_bytes, sim.limit_bytes() * 85 / 100);
}

TEST_F(CreditOfABusyCrash, ComesBackThoughNoLeaderSawTheProgramEnd) {
  sim.coordinators[0] = nullptr;
  crash_owner();
  sim.start_coordinator(0);
  world.run_for(10s);
  fill_other_heap();
  EXPECT_GT(sim.balance().used_bytes, sim.limit_bytes() * 85 / 100);
}

TEST_F(CreditOfABusyCrash, LeavesRoomForARepair) {
  crash_owners_machine();
  fill_other_heap();
  sim.servers[0] = nullptr;
  world.run_for(5s);
  EXPECT_TRUE(eventually([&] { return sim.healthy(); }));
}

TEST_F(Credit, AnOpenHasItsReserveOnAServerThatIsSlowToConnect) {
  start({.servers = 2, .capacity_bytes = kGiB});
  ASSERT_EQ(await(owner->close(false)), Outcome::kOk);
  world.run_for(1s);
  sim.network.reject(server_address(1));
  world.after(50ms, [this] { sim.network.end_rejection(server_address(1)); });
  reopen();
  EXPECT_GE(sim.balance().credit_bytes, 2 * (4 * kMiB));
}

TEST_F(Credit, ReservesTakeASmallPartOfARoomyPoolHoweverManyOwnersFallSilent) {
  constexpr std::uint64_t kHeaps = 40;
  start({.servers = 2, .shards = 64, .capacity_bytes = kGiB});
  world.run_for(3s);
  EXPECT_LT(sim.balance().credit_bytes, (2 * 4 * kMiB) + kMiB);
  for (std::uint64_t index = 0; index < kHeaps; ++index) {
    Owner& other = sim.start_owner({.heap = std::to_string(index)});
    world.run_for(1s);
    other.pause();
  }
  EXPECT_GT(sim.balance().credit_bytes, kHeaps * kMiB);
  EXPECT_LT(sim.balance().credit_bytes, (sim.limit_bytes() / 16) + (kHeaps * kMiB / 2));
}

}  // namespace
}  // namespace farheap::sim
