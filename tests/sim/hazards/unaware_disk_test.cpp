// The leader finds a disk's copy whole with no fill, and the disk loses power before it hears so.
#include "protocol/released_copy.hpp"
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

class UnawareDisk : public LastCopy {
 protected:
  static constexpr Duration kAvoidedFor = 61s;  // Once it has been silent twice.

  bool is_member() const { return only_shard().find_member(id) != nullptr; }

  void choose(std::size_t server) {
    unaware = server;
    id = sim.servers[server]->id();
  }

  void keep_records_from_it() {
    heal();
    sim.network.block(coordinator_address(0), server_address(unaware));
  }

  /// Leaves it paused and ousted. It has joined twice, and not heard that it missed nothing.
  void give_it_two_spans() {
    start({.servers = 6, .shards = 1, .disks = 6});
    world.run_for(1s);
    choose(member(0));
    sim.network.block(owner->address(), coordinator_address(0));
    oust_first_member();
    sim.servers[unaware]->resume();
    for (const std::size_t server : members())
      sim.network.block(server_address(server), coordinator_address(0));
    ASSERT_TRUE(eventually([&] { return is_member(); }));
    world.run_for(50ms);
    keep_records_from_it();
    hold_repairs();
    sim.servers[unaware]->pause();
    ASSERT_TRUE(eventually([&] { return !is_member(); }));
    world.run_for(1s);
    close_heap();
    const protocol::Extent known = sim.servers[unaware]->extent(sim.record().heap, 0);
    ASSERT_NE(known.since, 0U);
    EXPECT_EQ(known.earlier_newest, known.last_saved);
  }

  void expect_to_pass_after_a_power_cut() {
    sim.cut_power(unaware);
    heal();
    sim.start_server(unaware);
    const auto is_emptied = [&] { return earliest_held(only_shard(), id) != 0; };
    EXPECT_FALSE(world.run_until(is_emptied, 5s));
    EXPECT_FALSE(sim.servers[unaware]->has_doubts());
    ASSERT_TRUE(is_member());
    EXPECT_TRUE(only_shard().find_member(id)->complete());
    for (std::size_t server = 0; server < sim.servers.size(); ++server) {
      if (!sim.servers[server]) sim.start_server(server);
    }
    expect_everything_back();
  }

  std::size_t unaware = 0;
  protocol::ServerId id = 0;
};

TEST_F(UnawareDisk, PassesIfItJoinedBeforeAnythingWasSaved) {
  sim.start({.servers = 6, .shards = 1, .disks = 6});
  world.run_for(1s);
  // The owner cannot level the shard until a member has been replaced.
  owner = &sim.start_owner();
  ASSERT_TRUE(eventually([&] { return sim.record().heap != 0; }));
  sim.network.block(owner->address(), server_address(member(0)));
  world.run_for(50ms);
  sim.network.block(owner->address(), coordinator_address(0));
  const std::size_t leaver = oust_first_member();
  sim.forget(sim.servers[leaver]->id());
  choose(member(0));
  ASSERT_FALSE(only_shard().members[0].complete());
  keep_records_from_it();
  hold_repairs();
  ASSERT_TRUE(eventually([&] { return only_shard().members[0].complete(); }));
  ASSERT_TRUE(eventually([&] { return owner->opened() == Outcome::kOk; }));
  for (Key key = 0; key < kKeys; ++key) put(key);
  ASSERT_TRUE(is_member());
  expect_to_pass_after_a_power_cut();
}

TEST_F(UnawareDisk, PassesIfItWasAdmittedWithItsSpansJoined) {
  give_it_two_spans();
  world.run_for(kAvoidedFor);
  sim.servers[unaware]->resume();
  ASSERT_TRUE(eventually([&] { return is_member(); }));
  expect_to_pass_after_a_power_cut();
}

TEST_F(UnawareDisk, PassesIfItWasReleasedWithItsSpansJoined) {
  give_it_two_spans();
  keep_records_from_it();
  ASSERT_TRUE(eventually([&] { return is_released(*only_shard().find_ousted(id)); }));
  world.run_for(kAvoidedFor);
  sim.cut_power(member(0));
  ASSERT_TRUE(eventually([&] { return !is_released(*only_shard().find_ousted(id)); }));
  expect_to_pass_after_a_power_cut();
}

}  // namespace
}  // namespace farheap::sim
