// `farheap pool recover` and `farheap heap adopt`, with a real etcd and real disks.
#include "cli/shell.hpp"

namespace farheap::testing {
namespace {

class PoolRecovery : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.disk = true}};
  }

  void SetUp() override {
    ShellTest::SetUp();
    fill(100);
    close_heap();
  }

  void stop_control_plane() {
    pool().kill(NodeKind::kCoordinator, 0);
    pool().kill(NodeKind::kEtcd, 0);
  }

  void start_control_plane() {
    pool().restart(NodeKind::kEtcd, 0);
    pool().restart(NodeKind::kCoordinator, 0);
  }

  void expect_to_wait(const std::string& reason) {
    pool().wait_until([](const auto& now) { return now.awaits_recovery && now.servers_up == 2; });
    EXPECT_THAT(farheap({"status"}).output,
                ::testing::AllOf(HasSubstr(reason), HasSubstr("farheap pool recover")));
  }

  void expect_recovery() {
    EXPECT_THAT(farheap({"pool", "recover", "--dry-run"}).output,
                HasSubstr(pool().address(NodeKind::kServer, 1)));
    EXPECT_TRUE(pool().status().awaits_recovery);
    EXPECT_THAT(farheap({"pool", "recover"}).output, HasSubstr("The pool has recovered."));
    expect_filled(100);
    EXPECT_EQ(farheap({"pool", "recover", "--json"}).json()["recovered"], false);
  }
};

TEST_F(PoolRecovery, FollowsASnapshotThatLacksNothing) {
  const std::string snapshot = pool().folder() / "snapshot";
  const std::string endpoint = "--endpoints=http://" + pool().address(NodeKind::kEtcd, 0);
  // Its log must be longer than that of an etcd which has just been restored.
  for (int count = 0; count < 20; ++count)
    pool().call("tenant.quota", R"({"tenant": "other", "bytes": null})");
  pool().kill(NodeKind::kCoordinator, 0);
  ASSERT_EQ(run({"etcdctl", endpoint, "snapshot", "save", snapshot}).status, 0);
  pool().kill(NodeKind::kEtcd, 0);
  std::filesystem::remove_all(pool().etcd_data(0));
  ASSERT_EQ(
      run({"etcdctl", "snapshot", "restore", snapshot, "--data-dir", pool().etcd_data(0)}).status,
      0);
  start_control_plane();
  expect_to_wait("restored from a snapshot");
  expect_recovery();
}

TEST_F(PoolRecovery, FollowsARestartOfEtcdOnlyIfTheNoteIsLostToo) {
  stop_control_plane();
  start_control_plane();
  expect_filled(100);
  close_heap();
  stop_control_plane();
  for (const auto& file : std::filesystem::directory_iterator(pool().folder())) {
    if (file.path().extension() == ".servers") std::filesystem::remove(file);
  }
  start_control_plane();
  expect_to_wait("no note");
  expect_recovery();
}

TEST_F(PoolRecovery, GivesUpDisksOnlyByForceAndTheirHeapIsAdoptedWhenTheyReturn) {
  stop_control_plane();
  std::filesystem::remove_all(pool().etcd_data(0));
  for (const std::size_t server : {0, 1}) pool().kill(NodeKind::kServer, server);
  start_control_plane();
  pool().add_server();
  pool().add_server();
  pool().wait_until([](const auto& now) { return now.awaits_recovery && now.servers.size() == 4; });
  const Outcome refused = farheap({"pool", "recover"});
  EXPECT_NE(refused.status, 0);
  EXPECT_THAT(refused.output, HasSubstr("Servers missing: 2"));
  EXPECT_THAT(farheap({"pool", "recover", "--force"}).output, HasSubstr("Some records are lost"));

  for (const std::size_t server : {0, 1}) pool().restart(NodeKind::kServer, server);
  pool().wait_until([](const auto& now) { return now.servers_up == 4; });
  ASSERT_TRUE(
      eventually([&] { return farheap({"status", "--json"}).json()["disputed_heaps"] == 1; }));
  EXPECT_THAT(farheap({"heap", "list"}).output, HasSubstr("orphan"));
  EXPECT_NE(farheap({"status"}).status, 0);
  EXPECT_THAT(farheap({"heap", "adopt", "test"}).output, HasSubstr("is adopted"));
  expect_filled(100);
}

TEST_F(PoolRecovery, AnImportUnderAnOrphansNameEndsAtItsTimeout) {
  const std::string file = pool().folder() / "export";
  ASSERT_EQ(farheap({"heap", "export", "test", file}).status, 0);
  stop_control_plane();
  std::filesystem::remove_all(pool().etcd_data(0));
  for (const std::size_t server : {0, 1}) pool().kill(NodeKind::kServer, server);
  start_control_plane();
  pool().add_server();
  pool().add_server();
  pool().wait_until([](const auto& now) { return now.awaits_recovery && now.servers.size() == 4; });
  ASSERT_EQ(farheap({"pool", "recover", "--force"}).status, 0);
  for (const std::size_t server : {0, 1}) pool().restart(NodeKind::kServer, server);
  ASSERT_TRUE(
      eventually([&] { return farheap({"status", "--json"}).json()["disputed_heaps"] == 1; }));
  // On a starved machine, an earlier step may run out of time instead.
  EXPECT_TRUE(eventually([&] {
    const Outcome import = farheap({"heap", "import", file, "--timeout", "2s"});
    EXPECT_NE(import.status, 0);
    return import.output.find("heap adopt") != std::string::npos;
  }));
}

TEST_F(PoolRecovery, NoCommandTakesAnOrphansNamesakeForIt) {
  const std::string orphan = farheap({"heap", "list", "--json"}).json()[0]["id"];
  stop_control_plane();
  std::filesystem::remove_all(pool().etcd_data(0));
  for (const std::size_t server : {0, 1}) pool().kill(NodeKind::kServer, server);
  start_control_plane();
  pool().add_server();
  pool().add_server();
  pool().wait_until([](const auto& now) { return now.awaits_recovery && now.servers.size() == 4; });
  ASSERT_EQ(farheap({"pool", "recover", "--force"}).status, 0);
  fill(50);
  close_heap();
  for (const std::size_t server : {0, 1}) pool().restart(NodeKind::kServer, server);
  ASSERT_TRUE(
      eventually([&] { return farheap({"status", "--json"}).json()["disputed_heaps"] == 1; }));

  for (const Outcome& refused :
       {farheap({"heap", "publish", orphan, "report"}), farheap({"heap", "upgrade", orphan}),
        farheap({"verify", orphan})}) {
    EXPECT_NE(refused.status, 0);
    EXPECT_THAT(refused.output, HasSubstr("is disputed"));
  }
  expect_filled(50);
}

}  // namespace
}  // namespace farheap::testing
