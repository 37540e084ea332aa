// A server with a part of a lost shard is asked to stop, while a forgotten disk has the rest.
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

using ::testing::HasSubstr;

class StopWithPartOfALostShard : public LastCopy, public ::testing::WithParamInterface<bool> {
 protected:
  // The leaver has the first writes, and only the absent disk has those that came next.
  void SetUp() override {
    sim.start({.servers = 1, .shards = 1, .disks = GetParam() ? 1U : 0U});
    sim.give_disk(sim.add_server(Shape{}.capacity_bytes));
    sim.start_server(kAbsent);
    world.run_for(5s);
    reopen();
    for (Key key = 0; key < kKeys; ++key) put(key);
    absent_id = sim.servers[kAbsent]->id();
    for (int spare = 0; spare < 4; ++spare) sim.add_server(Shape{}.capacity_bytes);
    world.run_for(5s);

    hold_repairs();
    sim.servers[kLeaver]->pause();
    put(0);
    const std::size_t substitute = member(0) == kAbsent ? member(1) : member(0);
    ASSERT_GT(substitute, kAbsent);
    sim.cut_power(kAbsent);
    sim.kill(substitute);
    world.run_for(5s);
    sim.forget(absent_id);
    ASSERT_TRUE(eventually([&] { return only_shard().lost; }));
    world.run_for(5s);
    heal();
    sim.servers[kLeaver]->resume();
    sim.forget(absent_id);
    sim.stop_server(kLeaver);
    world.run_for(60s);
    ASSERT_NE(sim.servers[kLeaver], nullptr);
  }

  static constexpr std::size_t kLeaver = 0;
  static constexpr std::size_t kAbsent = 1;
  protocol::ServerId absent_id = 0;
};

INSTANTIATE_TEST_SUITE_P(WithADiskOrNone, StopWithPartOfALostShard, ::testing::Bool());

TEST_P(StopWithPartOfALostShard, NamesTheDiskAndGoesOnceThatIsForgottenAgain) {
  EXPECT_THAT(sim.servers[kLeaver]->waiting_for(), HasSubstr(fmt::format("{:016x}", absent_id)));
  sim.forget(absent_id);
  EXPECT_TRUE(eventually([&] { return !sim.servers[kLeaver]; }));
}

TEST_P(StopWithPartOfALostShard, GoesWithNothingLostOnceTheDiskIsBack) {
  sim.start_server(kAbsent);
  EXPECT_TRUE(eventually([&] { return !sim.servers[kLeaver]; }));
  sim.start_server(kLeaver);
  expect_everything_back();
}

}  // namespace
}  // namespace farheap::sim
