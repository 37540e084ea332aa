// Old copies that differ in a crashed owner's unsaved writes return to a lost shard, and its new
// members fail in the repair.
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

class ReturnedCopies : public LastCopy {
 protected:
  void lose_uneven_shard(std::size_t servers) {
    start({.servers = servers, .shards = 1, .page_bytes = 64});
    ahead = member(0);
    behind = member(1);
    sim.network.block(owner->address(), server_address(behind));
    for (Key key = 0; key < kKeys; ++key) owner->write({{key, 100, false}});
    world.run_for(10ms);
    crash_owner();
    forget_members();
    reopen();
    put(kKeys);  // That raises the members' watermark over all that they may yet pull.
    ASSERT_TRUE(eventually([&] { return !only_shard().pulls_from_ousted(); }));
    hold_repairs();
  }

  void connect(std::size_t one, std::size_t other) {
    sim.network.unblock(server_address(one), server_address(other));
    sim.network.unblock(server_address(other), server_address(one));
  }

  /// Returns the member that has pulled a part of it, after which it dies.
  std::size_t pull_some_from_the_one_ahead() {
    sim.servers[ahead]->resume();
    EXPECT_TRUE(eventually([&] { return only_shard().pulls_from_ousted(); }));
    const std::size_t puller = member(only_shard().members[0].source != 0 ? 0 : 1);
    connect(puller, ahead);
    EXPECT_TRUE(eventually([&] { return sim.servers[puller]->balance().used_bytes > 2000; }));
    sim.servers[ahead] = nullptr;
    return puller;
  }

  std::size_t ahead = 0;
  std::size_t behind = 0;
};

TEST_F(ReturnedCopies, AreNotReadByALaterOwnerWhileTheirDifferenceRestsOnOneMember) {
  lose_uneven_shard(6);
  sim.servers[ahead]->resume();
  ASSERT_TRUE(eventually([&] { return only_shard().pulls_from_ousted(); }));
  const std::size_t puller = member(only_shard().members[0].source != 0 ? 0 : 1);
  connect(puller, ahead);
  world.run_for(300ms);
  crash_owner();
  reopen();
  await(owner->read_by_stream(0), 300ms);
  for (const std::size_t server : {puller, ahead}) sim.servers[server] = nullptr;
  expect_everything_back();
}

TEST_F(ReturnedCopies, RejoinAtOnceIfNoOwnerCanHaveOpenedTheShardWithoutThem) {
  start({.servers = 3, .shards = 1});
  const std::array forgotten = forget_members();
  world.run_for(1s);
  const bool first_stayed = only_shard().find_member(sim.servers[forgotten[0]]->id()) != nullptr;
  sim.servers[forgotten[first_stayed ? 1 : 0]]->resume();
  put(0);
  read_all();
}

/// A lost shard's servers return to a pool of four, in which one of its new members is gone.
class ReturnedCopiesWithNoSpare : public ReturnedCopies,
                                  public ::testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    lose_uneven_shard(4);
    heal();
  }

  void expect_saves_on(std::initializer_list<std::size_t> returning) {
    world.run_for(1s);
    for (const std::size_t server : returning) sim.servers[server]->resume();
    ASSERT_TRUE(eventually([&] { return !only_shard().lost; }));
    put(kKeys);
    read_all();
  }
};

TEST_P(ReturnedCopiesWithNoSpare, MakeWayForADeadMember) {
  sim.servers[member(GetParam())] = nullptr;
  expect_saves_on({ahead, behind});
  audit(sim);
}

TEST_P(ReturnedCopiesWithNoSpare, MakeWayThoughOnlyOneIsBack) {
  sim.servers[member(GetParam())] = nullptr;
  expect_saves_on({ahead});
}

TEST_P(ReturnedCopiesWithNoSpare, MakeWayForAForgottenMember) {
  ServerNode& silent = *sim.servers[member(GetParam())];
  silent.pause();
  world.run_for(5s);
  sim.forget(silent.id());
  if (GetParam() == 0) {
    // The first member's copy would have to go, and the shard cannot spare it.
    for (const std::size_t server : {ahead, behind}) sim.servers[server]->resume();
    world.run_for(5s);
    ASSERT_EQ(only_shard().members[0].server, silent.id());
    sim.add_server(Shape{}.capacity_bytes);
  }
  expect_saves_on({ahead, behind});
  silent.resume();
  audit(sim);
}

INSTANTIATE_TEST_SUITE_P(Members, ReturnedCopiesWithNoSpare, ::testing::Values(0, 1));

/// Servers pause, restart and are forgotten, links open, and owners write and crash, all at random.
class ReturnedCopiesAtRandom : public ReturnedCopies, public ::testing::WithParamInterface<int> {
 protected:
  void strike() {
    const std::size_t one = world.below(sim.servers.size());
    const std::size_t other = world.below(sim.servers.size());
    ServerNode* server = sim.servers[one].get();
    switch (world.below(11)) {
      case 0:
        if (server != nullptr && !server->paused()) server->pause();
        break;
      case 1:
      case 2:
      case 3:
        if (server != nullptr && server->paused()) server->resume();
        break;
      case 4:
        if (owner->opened() == Outcome::kPending) break;
        crash_owner();
        owner = &sim.start_owner({.timeout = 10min});
        break;
      case 5:
        if (server != nullptr && sim.can_lose(server->id())) sim.start_server(one);
        break;
      case 6:
        if (server != nullptr && server->paused()) sim.forget(server->id());
        break;
      case 7:
        if (owner->opened() == Outcome::kOk) owner->write({{1 + (5 * static_cast<Key>(one)), 100}});
        break;
      default:
        connect(one, other);
    }
  }
};

TEST_P(ReturnedCopiesAtRandom, NeverChangeAnAnswer) {
  for (int draw = 0; draw < GetParam(); ++draw) world.id();
  lose_uneven_shard(4 + world.below(3));
  pull_some_from_the_one_ahead();
  sim.model.doubt([](const protocol::HeapRecord& record, protocol::ShardIndex shard) {
    return record.shards[shard].lost;
  });
  for (int step = 0; step < 40; ++step) {
    strike();
    world.run_for(world.up_to(world.one_in(3) ? 5s : 100ms));
    if (owner->opened() != Outcome::kOk) continue;
    for (Key key = 0; key < kKeys; key += 5) owner->read_by_stream(key);
  }
  heal();
  sim.start_server(ahead);
  for (const auto& server : sim.servers) {
    if (server->paused()) server->resume();
  }
  audit(sim);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReturnedCopiesAtRandom, ::testing::Range(0, 60));

}  // namespace
}  // namespace farheap::sim
