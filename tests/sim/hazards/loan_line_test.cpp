// Heaps that want the room that a full pool lends, when it has enough for one at a time.
#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class LoansInTurn : public Hazard {
 protected:
  static constexpr std::uint64_t kJournalBytes = 200 * kKiB;

  void SetUp() override {
    start({.servers = 2, .shards = 4, .capacity_bytes = 4 * kMiB, .page_bytes = 64 * kKiB});
    for (const char* name : {"a", "b", "c", "d"}) {
      heaps.push_back(&sim.start_owner({.heap = name, .timeout = 10s}));
      ASSERT_TRUE(eventually([&] { return heaps.back()->opened() == Outcome::kOk; }));
    }
    Outcome outcome = Outcome::kOk;
    for (Key key = kKeys; outcome == Outcome::kOk; ++key)
      outcome = await(owner->write({{key, 8000}}));
    ASSERT_EQ(outcome, Outcome::kPoolFull);
    ASSERT_EQ(await(owner->cover_journal(kJournalBytes)), Outcome::kOk);
  }

  std::vector<Owner*> heaps;
};

TEST_F(LoansInTurn, GoInOrderHoweverLongTheLineTakes) {
  std::vector<Ticket> covers;
  for (Owner* heap : heaps) {
    covers.push_back(heap->cover_journal(kJournalBytes));
    world.run_for(100ms);
  }
  owner->end_journal();
  const Ticket again = owner->cover_journal(kJournalBytes);
  for (std::size_t turn = 0; turn < heaps.size(); ++turn) {
    ASSERT_EQ(await(covers[turn], 1s), Outcome::kOk) << turn;
    world.run_for(8s);
    ASSERT_EQ(again->outcome, Outcome::kPending) << turn;
    heaps[turn]->end_journal();
  }
  EXPECT_EQ(await(again, 1s), Outcome::kOk);
}

TEST_F(LoansInTurn, ThatAreAskedForAtOnceDoNotWaitForEachOther) {
  owner->end_journal();
  sim.network.set_weather({.latency = 5ms, .spike = 20ms});
  for (int round = 0; round < 20; ++round) {
    std::map<Owner*, Ticket> covers;
    for (Owner* heap : heaps) covers[heap] = heap->cover_journal(kJournalBytes);
    const auto has_ended = [](const auto& entry) {
      return entry.second->outcome != Outcome::kPending;
    };
    while (!covers.empty()) {
      ASSERT_TRUE(eventually([&] { return std::ranges::any_of(covers, has_ended); }));
      const auto ended = covers.extract(std::ranges::find_if(covers, has_ended));
      ASSERT_EQ(ended.mapped()->outcome, Outcome::kOk);
      ended.key()->end_journal();
    }
  }
}

TEST_F(LoansInTurn, BehindOneThatLastsEndInUnavailableAndLetSmallOnesPass) {
  const Ticket large = heaps[0]->cover_journal(kJournalBytes);
  world.run_for(100ms);
  EXPECT_EQ(await(heaps[1]->cover_journal(40 * kKiB), 5s), Outcome::kOk);
  EXPECT_EQ(await(large), Outcome::kUnavailable);
}

TEST_F(LoansInTurn, PassAWaiterThatIsPaused) {
  heaps[0]->cover_journal(kJournalBytes);
  world.run_for(100ms);
  heaps[0]->pause();
  const Ticket next = heaps[1]->cover_journal(kJournalBytes);
  world.run_for(100ms);
  owner->end_journal();
  EXPECT_EQ(await(next), Outcome::kOk);
}

TEST_F(LoansInTurn, DoNotWaitForABorrowerThatHasCrashed) {
  crash_owner();
  EXPECT_NE(await(heaps[0]->cover_journal(kJournalBytes), 2s), Outcome::kPending);
}

TEST_F(LoansInTurn, EndInPoolFullForOneThatCouldNeverFit) {
  const Ticket huge = heaps[0]->cover_journal(2 * kMiB);
  world.run_for(1s);
  owner->end_journal();
  EXPECT_EQ(await(huge, 1s), Outcome::kPoolFull);
}

}  // namespace
}  // namespace farheap::sim
