// A recalled copy with an earlier owner's tail joins with its data, and brings back no unsaved
// write.
#include "protocol/released_copy.hpp"
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

class RecalledTailAtRandom : public LastCopy, public ::testing::WithParamInterface<int> {
 protected:
  static constexpr std::size_t kSleeper = 0;
  static constexpr std::size_t kHeir = 1;

  Ticket change_some_keys() {
    std::vector<Change> changes;
    for (Key key = 0; key < 8; ++key) {
      if (world.one_in(2)) continue;
      changes.push_back(world.one_in(3) ? Change{key} : Change{key, 100, false});
    }
    return owner->write(changes);
  }

  /// Its last writes reach both servers, or one of them.
  void end_the_first_owner() {
    ASSERT_EQ(await(change_some_keys()), Outcome::kOk);
    if (!world.one_in(4))
      sim.network.block(owner->address(), server_address(world.one_in(4) ? kSleeper : kHeir));
    for (std::uint64_t left = 1 + world.below(3); left > 0; --left) await(change_some_keys(), 2ms);
    crash_owner();
  }

  bool has_joined_with_its_copy() const {
    const protocol::ServerId id = sim.servers[kSleeper]->id();
    return only_shard().find_member(id) != nullptr && earliest_held(only_shard(), id) == 0;
  }
};

TEST_P(RecalledTailAtRandom, IsLevelled) {
  for (int turn = 0; turn < GetParam(); ++turn) world.below(2);
  const bool has_disks = GetParam() % 2 == 1;
  start({.servers = 2, .shards = 1, .disks = has_disks ? 2U : 0U});
  end_the_first_owner();
  sim.servers[kSleeper]->pause();
  const std::size_t replacement = sim.add_server(Shape{}.capacity_bytes);
  ASSERT_TRUE(
      eventually([&] { return std::ranges::any_of(only_shard().ousted, protocol::is_released); }));
  world.run_for(1s);
  heal();
  // So the leader does not learn that the members have been levelled.
  sim.network.block(server_address(replacement), coordinator_address(0));
  reopen();
  for (Key key = 0; key < 8; ++key) get(key);
  sim.servers[replacement]->pause();
  if (world.one_in(2)) await(change_some_keys(), 2ms);
  if (world.one_in(2)) crash_owner();
  world.run_for(5s);
  sim.kill(replacement);
  sim.servers[kSleeper]->resume();
  ASSERT_TRUE(eventually([&] { return has_joined_with_its_copy(); }));
  if (has_disks && world.one_in(2)) {
    sim.cut_power(kSleeper);
    sim.start_server(kSleeper);
  }
  expect_everything_back();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecalledTailAtRandom, ::testing::Range(0, 40));

}  // namespace
}  // namespace farheap::sim
