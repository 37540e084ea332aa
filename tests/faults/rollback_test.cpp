// etcd goes back while both servers that hold a heap's newer record are silent. The coordinator is
// restarted too, so only a server that never held the heap knows that anything is missing.
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

using ::testing::HasSubstr;

class Rollback : public FaultTest {
 protected:
  void SetUp() override {
    start({.servers = 2, .coordinator_flags = {"--rebalance=false"}});
    save(1);
  }

  std::filesystem::path backup() { return pool().folder() / "etcd-backup"; }
  std::string address(std::size_t index) { return pool().address(NodeKind::kServer, index); }

  static void save(Version version) {
    insist([&] {
      Heap heap = open_heap();
      Table(heap).write(kKeys, version);
      heap.flush();
    });
  }

  /// The paused server keeps its copy, and hears of no later record.
  void replace_server(std::size_t index) {
    pool().add_server();
    wait_for_servers(3);
    stage().pause(server(index));
    pool().wait_until([](const cluster::ClusterStatus& status) {
      return status.servers_up == 2 && status.healthy && status.moving_shards == 0;
    });
  }

  void add_two_bystanders() {
    pool().add_server();
    pool().add_server();
    wait_for_servers(4);
    std::this_thread::sleep_for(3s);  // Time for a roll to reach them.
  }

  /// Restores the backup, if there is one.
  void lose_etcd() {
    stage().kill(kCoordinator);
    stage().kill(kEtcd);
    std::filesystem::remove_all(pool().etcd_data(0));
    if (std::filesystem::exists(backup())) std::filesystem::rename(backup(), pool().etcd_data(0));
    stage().restart(kEtcd);
    stage().restart(kCoordinator);
  }

  /// Even once an operator has tried to recover the pool.
  void expect_open_to_wait_for(std::size_t index) {
    EXPECT_THAT([&] { pool().recover(); },
                ::testing::ThrowsMessage<InvalidArgument>(HasSubstr(address(index))));
    EXPECT_THAT([] { open_heap({.timeout = kShortDeadline}); },
                ::testing::ThrowsMessage<Unavailable>(
                    ::testing::AllOf(HasSubstr("etcd has gone back"), HasSubstr(address(index)))));
  }

  void forget(std::size_t index) {
    pool().call("server.forget", R"({"server": ")" + address(index) + R"("})");
  }
};

TEST_F(Rollback, ToAnOldBackupServesNoStaleCopy) {
  stage().kill(kEtcd);
  std::filesystem::copy(pool().etcd_data(0), backup(), std::filesystem::copy_options::recursive);
  stage().heal();
  replace_server(0);
  replace_server(1);
  save(2);
  add_two_bystanders();

  for (const std::size_t index : {2, 3}) stage().pause(server(index));
  lose_etcd();
  for (const std::size_t index : {0, 1}) stage().resume(server(index));
  pool().wait_until([](const cluster::ClusterStatus& status) {
    return status.servers_up == 4 && status.servers.size() > 4;
  });
  expect_open_to_wait_for(2);

  stage().heal();
  wait_for_servers(6);
  pool().recover();
  open({.create = false});
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 2));
}

TEST_F(Rollback, ToNothingMakesNoSecondHeapEvenUnderTheNextLeader) {
  add_two_bystanders();
  for (const std::size_t index : {0, 1}) stage().pause(server(index));
  lose_etcd();
  wait_for_servers(2);
  expect_open_to_wait_for(0);
  stage().restart(kCoordinator);
  wait_for_servers(2);
  expect_open_to_wait_for(1);

  // One holder is enough.
  stage().resume(server(1));
  wait_for_servers(3);
  pool().recover();
  open();
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
  EXPECT_EQ(pool().status().heaps, 1U);
}

TEST_F(Rollback, ToNothingMakesNoSecondHeapThoughOnlyNewServersAnswer) {
  for (const std::size_t index : {0, 1}) stage().pause(server(index));
  lose_etcd();
  pool().add_server();
  pool().add_server();
  wait_for_servers(2);
  expect_open_to_wait_for(0);
  stage().heal();
  wait_for_servers(4);
  pool().recover();
  open();
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

TEST_F(Rollback, WaitsForDeadServersUntilEachIsForgotten) {
  add_two_bystanders();
  stage().kill(kCoordinator);
  for (const std::size_t index : {0, 1}) stage().kill(server(index));
  lose_etcd();
  wait_for_servers(2);
  expect_open_to_wait_for(0);
  forget(0);
  expect_open_to_wait_for(1);
  forget(1);
  pool().recover();
  open();
  EXPECT_EQ(table().tally(kKeys), all(kKeys, kAbsent));
}

}  // namespace
}  // namespace farheap::faults
