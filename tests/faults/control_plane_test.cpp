// Coordinators and etcd that stop, fall behind or forget.
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

class ControlPlane : public FaultTest {
 protected:
  std::filesystem::path backup() { return pool().folder() / "etcd-backup"; }

  /// Moves the heap's record on by a new owner and a repair, and leaves version 2 saved.
  void make_history() {
    open();
    stage().restart(server(0));
    table().write(kKeys, 2);
    wait_until_whole();
    table().push_out(kKeys);
  }

  void expect_heap_to_outlive_etcd_restart() {
    stage().restart(kEtcd);
    stage().restart(kCoordinator);
    wait_for_servers(3);
    std::this_thread::sleep_for(1s);  // Time for any stale order to do its harm.
    EXPECT_EQ(table().tally(kKeys), all(kKeys, 2));
    table().write(kFirstHalf, 3);
    heap().flush();

    pool().recover();
    wait_until_whole();
    open({.create = false});
    lose_server(1, kKeys);
    EXPECT_EQ(table().tally(kKeys), (Tally{{3, 1000}, {2, 1000}}));
  }
};

TEST_F(ControlPlane, DownLeavesOpenHeapsReadingAndSaving) {
  start(3);
  open_with(kKeys);
  stage().kill(kCoordinator);
  stage().kill(kEtcd);
  // Growing by this much needs more credit than the client holds.
  const Keys more{kKeys.end, 3 * kManyKeys.end};
  table().write(more, 2);
  heap().flush();
  EXPECT_EQ(table().tally({0, 4000}), (Tally{{1, 2000}, {2, 2000}}));
}

TEST_F(ControlPlane, DownIsNamedByAFlushThatWaitsForIt) {
  start(2);
  open({.timeout = kShortDeadline});
  table().write({0, 1}, 1);
  stage().kill(kCoordinator);
  stage().pause(server(0));
  EXPECT_TRUE(eventually([&] {
    table().write({0, 1}, 2);
    try {
      heap().flush();
    } catch (const Unavailable& error) {
      return std::string_view(error.what()).find("no coordinator leads") != std::string_view::npos;
    }
    return false;
  }));
  stage().resume(server(0));
  insist([&] { heap().flush(); });
}

TEST_F(ControlPlane, CoordinatorThatSeesEveryServerDeadDropsNoCopy) {
  start(3);
  open_with(kKeys);
  stage().pause(kCoordinator);
  for (const std::size_t index : {0, 1, 2})
    network().partition("coordinator-*", server(index).name());
  std::this_thread::sleep_for(4s);
  stage().resume(kCoordinator);
  wait_for_servers(0);
  // Empty servers that it can reach are a tempting place for every shard.
  pool().add_server();
  pool().add_server();
  wait_for_servers(2);
  std::this_thread::sleep_for(1s);

  network().heal();
  wait_until_whole();
  lose_server(0, kKeys);
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

TEST_F(ControlPlane, EtcdFromAnOldBackupLosesNothing) {
  start(3);
  open_with(kKeys);
  stage().kill(kEtcd);
  std::filesystem::copy(pool().etcd_data(0), backup(), std::filesystem::copy_options::recursive);
  stage().heal();
  make_history();

  stage().kill(kEtcd);
  std::filesystem::remove_all(pool().etcd_data(0));
  std::filesystem::rename(backup(), pool().etcd_data(0));
  expect_heap_to_outlive_etcd_restart();
}

TEST_F(ControlPlane, EmptyEtcdLosesNothing) {
  start(3);
  open_with(kKeys);
  make_history();
  stage().kill(kEtcd);
  std::filesystem::remove_all(pool().etcd_data(0));
  expect_heap_to_outlive_etcd_restart();
}

}  // namespace
}  // namespace farheap::faults
