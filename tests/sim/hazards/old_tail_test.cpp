// A server rejoins with the tail that it had when it left, and hears no watermark before a new
// owner comes. What was saved in its absence is on no member.
#include "coordinator/state/spans.hpp"
#include "protocol/returned_copy.hpp"
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

class OldTail : public LastCopy {
 protected:
  Ticket write_all() {
    std::vector<Change> changes;
    changes.reserve(kKeys);
    for (Key key = 0; key < kKeys; ++key) changes.push_back({key, 100, false});
    return owner->write(changes);
  }

  bool is_member(std::size_t server) const {
    return only_shard().find_member(sim.servers[server]->id()) != nullptr;
  }

  /// It leaves with a write to every key in its tail, and newer values are saved without it.
  void leave_with_saved_tail(std::size_t place) {
    away = member(place);
    twin = member(1 - place);
    ASSERT_EQ(await(write_all()), Outcome::kOk);
    sim.network.block(owner->address(), server_address(away));
    sim.servers[away]->pause();
    ASSERT_EQ(await(write_all()), Outcome::kOk);
    world.run_for(100ms);
  }

  /// It leaves with writes that reach no other server.
  void leave_with_unsaved_tail(std::size_t place) {
    away = member(place);
    twin = member(1 - place);
    sim.network.block(owner->address(), server_address(twin));
    write_all();
    world.run_for(5ms);
    sim.servers[away]->pause();
  }

  void rejoin() {
    hold_repairs();
    ASSERT_TRUE(eventually([&] { return !is_member(away); }));
    substitute = member(member(0) == twin ? 1 : 0);
    sim.servers[away]->resume();
    ASSERT_TRUE(eventually([&] { return is_member(away); }));
  }

  void forget_the_others() {
    for (const std::size_t server : {twin, substitute}) sim.servers[server]->pause();
    sim.add_server(Shape{}.capacity_bytes);
    world.run_for(5s);
    for (const std::size_t server : {twin, substitute}) sim.forget(sim.servers[server]->id());
    ASSERT_TRUE(eventually([&] { return only_shard().lost && !is_member(twin); }));
    world.run_for(500ms);
  }

  std::size_t away = 0;
  std::size_t twin = 0;
  std::size_t substitute = 0;
};

TEST_F(OldTail, IsNotSavedAgainBesideADamagedDisk) {
  start({.servers = 3, .shards = 3, .disks = 3});
  leave_with_saved_tail(0);
  rejoin();
  world.run_for(50ms);  // The owner leaves word that the substitute holds nothing unsaved.
  crash_owner();
  sim.spoil_disk(twin, [](SimulatedDisk& disk) {
    for (int bits = 0; bits < 8; ++bits) disk.corrupt("log");
  });
  sim.start_server(twin);
  reopen({.take_over = true});
  ASSERT_TRUE(eventually([&] { return !only_shard().members[1].complete(); }));
  world.run_for(300ms);
  expect_everything_back();
}

TEST_F(OldTail, IsNotSavedAgainInALostShardThoughTheOtherMemberHasPulledIt) {
  start({.servers = 3, .shards = 1});
  leave_with_saved_tail(0);
  crash_owner();
  rejoin();
  forget_the_others();
  reopen();
  put(kKeys);
  expect_everything_back();
}

TEST_F(OldTail, IsNotSavedAgainInALostShardOnOldServers) {
  start({.servers = 3, .shards = 1});
  leave_with_saved_tail(0);
  crash_owner();
  rejoin();
  forget_the_others();
  for (const auto& server : sim.servers) server->give_tails_as_of_old();
  reopen();
  put(kKeys);
  expect_everything_back();
}

TEST_F(OldTail, IsToldFromAWriteThatReachedOneOldServerOfALostShard) {
  start({.servers = 4, .shards = 1});
  for (const auto& server : sim.servers) server->give_tails_as_of_old();
  twin = member(0);
  substitute = member(1);
  forget_the_others();
  sim.servers.back()->give_tails_as_of_old();
  put(kKeys);
  sim.network.block(owner->address(), server_address(member(0)));
  write_all();
  world.run_for(5ms);
  crash_owner();
  reopen({.take_over = true});
  put(kKeys);
  expect_everything_back();
}

TEST_F(OldTail, ThatWasNeverSavedEndsUpOnBothMembersOfALostShard) {
  start({.servers = 3, .shards = 1});
  leave_with_unsaved_tail(1);
  crash_owner();
  rejoin();
  forget_the_others();
  reopen();
  put(kKeys);
  expect_everything_back();
}

TEST_F(OldTail, IsNotSavedAgainIfItsServerJoinsAsTheShardIsLost) {
  start({.servers = 3, .shards = 1});
  leave_with_saved_tail(0);
  substitute = member(0);
  hold_repairs();
  sim.servers[twin]->pause();
  crash_owner();
  sim.start_server(substitute);
  world.run_for(5s);
  sim.servers[away]->resume();
  world.run_for(1s);
  sim.forget(sim.servers[twin]->id());
  ASSERT_TRUE(eventually([&] { return only_shard().lost && is_member(away); }));
  heal();
  reopen();
  put(kKeys);
  expect_everything_back();
}

TEST_F(OldTail, IsSetAsideThoughAForgottenMemberAnswersTheNextOwner) {
  start({.servers = 3, .shards = 1});
  leave_with_unsaved_tail(0);
  crash_owner();
  hold_repairs();
  sim.network.block(server_address(twin), coordinator_address(0));
  world.run_for(1s);
  for (const std::size_t server : {away, twin}) sim.forget(sim.servers[server]->id());
  ASSERT_TRUE(eventually([&] { return only_shard().lost && !is_member(away); }));
  reopen({.take_over = true});
  sim.network.block(coordinator_address(0), owner->address());
  sim.network.unblock(server_address(twin), coordinator_address(0));
  ASSERT_TRUE(eventually([&] { return !only_shard().lost; }));
  world.run_for(500ms);
  sim.network.unblock(coordinator_address(0), owner->address());
  sim.servers[away]->resume();
  ASSERT_TRUE(eventually([&] { return is_member(away); }));
  heal();
  ASSERT_TRUE(eventually([&] { return sim.healthy(); }));
  put(kKeys);  // Its watermark ends the tails.
  expect_everything_back();
}

TEST(LostShard, StaysUnevenIfAFillEndsBeforeItIsFoundAgain) {
  protocol::Shard shard{
      .members = {{3, 7, 1}, {4, 7}}, .ousted = {{1, 0, 7}, {2, 0, 7}}, .lost = true};
  coordinator::finish_fill(shard, 3, 7, 1, 9);
  ASSERT_TRUE(shard.members[0].complete());
  EXPECT_TRUE(may_be_uneven(shard));
}

}  // namespace
}  // namespace farheap::sim
