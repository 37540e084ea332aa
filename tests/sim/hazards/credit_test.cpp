// Prepaid space, and pools that run out of it. Hazard 14.
#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class Credit : public Hazard {
 protected:
  static constexpr std::size_t kValueBytes = 8000;

  /// Writes new keys until that fails, or `limit_bytes` are in. Returns the last outcome.
  Outcome fill(std::uint64_t limit_bytes = kGiB) {
    for (std::uint64_t bytes = 0; bytes < limit_bytes; bytes += kValueBytes) {
      const Outcome outcome = await(owner->write({{next, kValueBytes}}), 40s);
      if (outcome != Outcome::kOk) return outcome;
      ++next;
    }
    return Outcome::kOk;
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
  EXPECT_TRUE(owner->asleep());
  crash_owner();
  world.run_for(10ms);
  EXPECT_EQ(sim.balance().credit_bytes, 0);
}

}  // namespace
}  // namespace farheap::sim
