// A heap has one owner, and an old one changes nothing.
#include "base/pause_point.hpp"
#include "faults/fault_test.hpp"
#include "faults/forget_connections.hpp"
#include "faults/inspection.hpp"
#include "faults/other_owner.hpp"
#include "support/one_of_each.hpp"

namespace farheap::faults {
namespace {

class Fencing : public FaultTest {
 protected:
  /// Leaves version 2 of every key on its way to the servers.
  void strand_writes(OtherOwner& other) {
    other.run({"write 0 2000 1", "flush"});
    network().block("client-other", "server-*");
    other.run({"write 0 2000 2"});
    other.start("flush");
    std::this_thread::sleep_for(100ms);
  }

  void write_then_deliver() {
    table().write({0, 500}, 3);
    table().write({500, 1000}, kAbsent);
    heap().flush();
    stage().heal();
    std::this_thread::sleep_for(200ms);
  }

  void expect_no_trace_of_them() {
    std::vector<Version> expected(kKeys.size(), 1);
    std::fill_n(expected.begin(), 500, 3);
    std::fill_n(expected.begin() + 500, 500, kAbsent);
    EXPECT_TRUE(read_without(0, kKeys) == expected);
    EXPECT_TRUE(read_without(1, kKeys) == expected);
  }
};

TEST_F(Fencing, RefusesACrashedOwnersLatePackets) {
  start(2);
  OtherOwner other(pool());
  strand_writes(other);
  other.kill();
  open({.take_over = true, .wait_for_owner = Milliseconds(0)});
  write_then_deliver();
  expect_no_trace_of_them();
}

TEST_F(Fencing, RefusesAPausedOwnerThatWakes) {
  start(2);
  OtherOwner other(pool());
  strand_writes(other);
  other.pause();
  open({.replace_silent_owner_after = 3s});
  write_then_deliver();
  other.resume();
  EXPECT_EQ(other.answer(), "fenced");
  expect_no_trace_of_them();
}

TEST_F(Fencing, AnOwnerThatAnswersKeepsItsHeapUnlessTakenOver) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  EXPECT_THROW(open_heap(), HeapInUse);
  other.run({"write 0 2000 2", "flush"});

  open({.take_over = true, .wait_for_owner = Milliseconds(0)});
  other.start("churn 0 2000");
  EXPECT_EQ(other.answer(), "fenced");
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 2));
}

TEST_F(Fencing, ReachesEveryCallOfTheOldOwnerBeforeTheNewOpenReturns) {
  start(2);
  open();
  testing::OneOfEach handles(heap());
  WriteGuard<int> guard = heap().make<int>(1).write();
  std::jthread([] { open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)}); }).join();
  EXPECT_THROW(guard.assign(2), Fenced);
  guard.reset();
  EXPECT_TRUE(handles.all_throw<Fenced>());
}

TEST_F(Fencing, WaitsForAnOldOwnerThatIsSlowToHear) {
  start(2);
  open();
  table().write(kKeys, 1);
  heap().flush();
  const PauseAction slow("heap.fenced", [] { std::this_thread::sleep_for(300ms); });
  const Heap usurper = open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_THROW(table().map().get(0), Fenced);
}

TEST_F(Fencing, ReachesAnOldOwnerThatHearsOnlyTheServers) {
  start({.servers = 2, .server = {.workers = 2}});
  open();
  table().write(kKeys, 1);
  heap().flush();
  network().partition(kMe, kCoordinator.name());
  // A leader that never had a link to the old owner does not wait for it, so only servers do.
  pool().restart(NodeKind::kCoordinator, 0);
  const PauseAction slow("heap.fenced", [] { std::this_thread::sleep_for(50ms); });
  OtherOwner other(pool(), "client-other", 30s, OtherOwner::Opening::kFenceAtOnce);
  other.run({"flush"});
  EXPECT_THROW(table().map().get(0), Fenced);
}

TEST_F(Fencing, LimitAnOwnerThatIsCutOffSeesOnlyItsOwnWritesAndSavesNone) {
  start(2);
  open({.timeout = 1s});
  table().write(kKeys, 1);
  table().push_out({0, 1});
  network().partition(kMe, "*");
  OtherOwner other(pool(), "client-other", 30s, OtherOwner::Opening::kFenceAtOnce);
  other.run({"write 0 2000 2", "flush"});
  table().write({1, 2}, 3);
  EXPECT_EQ(table().read({0, 3}), (std::vector<Version>{kUnreachable, 3, 1}));
  EXPECT_THROW(heap().flush(), Unavailable);

  stage().heal();
  EXPECT_THROW(insist([&] { heap().flush(); }), Fenced);
  EXPECT_THROW(table().map().get(2), Fenced);
  other.kill();
  Heap next = open_heap();
  EXPECT_EQ(Table(next).tally(kKeys), all(kKeys, 2));
}

TEST_F(Fencing, AnOwnerThatIsCutOffKeepsItsHeapThoughItsConnectionsAreReset) {
  start(2);
  open();
  table().write({0, 1}, 1);
  heap().flush();
  table().write({0, 1}, 2);
  network().partition(kMe, "*");
  ASSERT_GT(forget_connections({pool().pool(), pool().address(NodeKind::kServer, 0),
                                pool().address(NodeKind::kServer, 1)}),
            0);
  OtherOwner other(pool());
  other.start("flush");
  ASSERT_TRUE(eventually([&] { return !other.output().empty(); }));
  EXPECT_NE(other.output().front().find("which is silent"), std::string::npos);
  stage().heal();
  insist([&] { heap().flush(); });
  EXPECT_EQ(table().read({0, 1}).front(), Version{2});
}

TEST_F(Fencing, AnOperatorReleasesASilentOwnersHeap) {
  start(2);
  OtherOwner other(pool());
  strand_writes(other);
  other.pause();
  ASSERT_EQ(chaos::run_farheap(pool(), {"heap", "release", "test"}).status, 0);
  open({.create = false});
  write_then_deliver();
  other.resume();
  EXPECT_EQ(other.answer(), "fenced");
  expect_no_trace_of_them();
}

TEST_F(Fencing, APausedOwnerKeepsItsHeapFromAHandover) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1"});
  other.pause();
  EXPECT_THROW(open_heap({.ask_for_handover = true, .wait_for_owner = 4s}), HeapInUse);
  other.resume();
  open({.ask_for_handover = true});
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

TEST_F(Fencing, AnOwnerThatEndsUnseenByEveryNodeIsSeenToOnItsOwnMachine) {
  start({.servers = 2, .server = {.disk = true}});
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  pool().kill(NodeKind::kCoordinator, 0);
  for (const std::size_t server : {0, 1}) pool().kill(NodeKind::kServer, server);
  other.kill();
  pool().restart(NodeKind::kCoordinator, 0);
  for (const std::size_t server : {0, 1}) pool().restart(NodeKind::kServer, server);
  open({.create = false});
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

TEST_F(Fencing, APausedOwnerKeepsItsHeapFromAPlainOpen) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1"});
  other.pause();
  EXPECT_THROW(open_heap(), HeapInUse);
  other.resume();
  other.run({"flush"});
  other.kill();
  open({.create = false});
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

TEST_F(Fencing, APausedOwnerKeepsItsHeapThoughTheLeaderChanges) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  other.pause();
  pool().kill(NodeKind::kCoordinator, 0);
  pool().restart(NodeKind::kCoordinator, 0);
  ASSERT_THROW(open_heap(), HeapInUse);
  other.resume();
  other.run({"write 0 2000 2", "flush"});
}

TEST_F(Fencing, AStatedSilenceReplacesAnOwnerWhoseHostVanished) {
  start(2);
  open();
  table().write(kKeys, 1);
  heap().flush();
  network().partition(kMe, "*");
  ASSERT_GT(forget_connections({pool().pool(), pool().address(NodeKind::kServer, 0),
                                pool().address(NodeKind::kServer, 1)}),
            0);
  OtherOwner other(pool(), "client-other", 30s, OtherOwner::Opening::kAfterSilence);
  other.run({"write 0 2000 2", "flush"});
  table().write({1, 2}, 3);
  stage().heal();
  EXPECT_THROW(insist([&] { heap().flush(); }), Fenced);
}

TEST_F(Fencing, AQuietOwnerLosesNothing) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  other.pause();
  std::this_thread::sleep_for(5s);
  other.resume();
  other.run({"write 0 1000 2", "flush"});
  other.kill();
  open({.create = false});
  EXPECT_EQ(table().tally(kKeys), (Tally{{1, 1000}, {2, 1000}}));
}

}  // namespace
}  // namespace farheap::faults
