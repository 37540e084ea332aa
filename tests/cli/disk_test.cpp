// What an operator sees of a real pool with disks, and does about one that is lost.
#include "cli/shell.hpp"

namespace farheap::testing {
namespace {

class PoolWithDisks : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override { return {.server = {.disk = true}}; }

  bool status_says(const std::string& text) {
    return eventually([&] { return farheap({"status"}).output.find(text) != std::string::npos; });
  }

  std::string id_of(std::size_t server) {
    const nlohmann::json asked{{"server", pool().address(NodeKind::kServer, server)}};
    return nlohmann::json::parse(pool().call("server.show", asked.dump())).at("id");
  }

  std::string stored_sync_counts() {
    return run({"etcdctl", "--endpoints", pool().address(NodeKind::kEtcd, 0), "get",
                "/farheap/syncs1"},
               {"ETCDCTL_API=3"})
        .output;
  }

  /// Returns whether the server's files had the value.
  bool corrupt_on_disk(std::size_t server, const std::string& value) {
    bool found = false;
    for (const auto& file : std::filesystem::directory_iterator(pool().data_dir(server))) {
      std::string bytes = contents_of(file);
      const std::size_t at = bytes.find(value);
      if (at == std::string::npos) continue;
      bytes[at] ^= 1;
      std::ofstream(file.path()) << bytes;
      found = true;
    }
    return found;
  }
};

TEST_F(PoolWithDisks, StatusLeadsAnOperatorThroughTheLossOfADiskInAPowerCut) {
  fill(1000);
  close_heap();
  EXPECT_THAT(farheap({"status"}).output, HasSubstr("1, all wholly on disk"));
  const std::string lost = id_of(0);
  pool().pause(NodeKind::kCoordinator, 0);
  for (std::size_t server = 0; server < 3; ++server) pool().kill(NodeKind::kServer, server);
  pool().resume(NodeKind::kCoordinator, 0);
  EXPECT_TRUE(
      eventually([&] { return farheap({"status", "--json"}).json()["offline_shards"] == 64; }));
  EXPECT_EQ(pool().status().lost_shards, 0U);

  pool().replace_disk(0);
  for (std::size_t server = 0; server < 3; ++server) pool().restart(NodeKind::kServer, server);
  pool().wait_until([](const cluster::ClusterStatus& now) { return now.servers_up == 3; });
  EXPECT_TRUE(status_says("heap accept-loss"));
  EXPECT_EQ(farheap({"server", "forget", lost}).status, 0);
  const std::string heap = farheap({"heap", "list", "--json"}).json()[0]["id"];
  EXPECT_THAT(farheap({"heap", "accept-loss", heap}).output, HasSubstr("has no lost shard"));
  pool().wait_until_healthy();
  expect_filled(1000);
}

TEST_F(PoolWithDisks, AShardThatIsDamagedInAPowerCutIsNotCalledHealthy) {
  fill(100);
  // A later entry in the log shows that each of the other shards is whole.
  Map later = heap().root<Map>("later");
  for (std::uint64_t key = 0; key < 2000; ++key) later.put(key, "value");
  close_heap();
  pool().kill(NodeKind::kCoordinator, 0);
  for (std::size_t server = 0; server < 3; ++server) pool().kill(NodeKind::kServer, server);
  const std::string value = pattern(7, kValueBytes);
  ASSERT_TRUE(corrupt_on_disk(0, value) || corrupt_on_disk(1, value));
  for (std::size_t server = 0; server < 3; ++server) pool().restart(NodeKind::kServer, server);
  pool().restart(NodeKind::kCoordinator, 0);
  pool().wait_until([](const cluster::ClusterStatus& now) { return now.degraded_shards == 1; });

  ASSERT_TRUE(status_says("UNAVAILABLE: 1 shards"));
  EXPECT_THAT(farheap({"heap", "list"}).output, HasSubstr("unchecked"));
  const std::string heap = farheap({"heap", "list", "--json"}).json()[0]["id"];
  EXPECT_THAT(farheap({"verify", heap}).output, HasSubstr("; 1 could not be compared"));
  const std::string accepted = farheap({"heap", "accept-loss", heap}).output;
  EXPECT_THAT(accepted, HasSubstr("has no lost shard"));
  EXPECT_THAT(accepted, ::testing::ContainsRegex("to be recent: [0-9]+[.]"));
  pool().wait_until_healthy();
  expect_filled(100);
}

TEST_F(PoolWithDisks, OldImagesOfEveryDiskGiveOnlyAClone) {
  const auto image_of = [&](std::size_t server) { return pool().data_dir(server) += ".image"; };
  fill(100);
  close_heap();
  for (std::size_t server = 0; server < 3; ++server) {
    pool().pause(NodeKind::kServer, server);
    std::filesystem::copy(pool().data_dir(server), image_of(server));
    pool().resume(NodeKind::kServer, server);
  }
  // A round ends once every server has reported it, and etcd's counts have changed.
  for (int round = 0; round < 3; ++round) {
    const std::uint64_t before = pool().wait_until_healthy().used_bytes;
    const std::string counts = stored_sync_counts();
    Map more = heap().root<Map>("more");
    for (std::uint64_t key = 0; key < 1000; ++key)
      more.put((1000 * round) + key, pattern(key, kValueBytes));
    heap().flush();
    pool().wait_until([&](const auto& now) { return now.used_bytes >= before + 2'000'000; });
    ASSERT_TRUE(eventually([&] { return stored_sync_counts() != counts; }));
  }
  close_heap();
  pool().kill(NodeKind::kCoordinator, 0);
  for (std::size_t server = 0; server < 3; ++server) {
    pool().kill(NodeKind::kServer, server);
    std::filesystem::remove_all(pool().data_dir(server));
    std::filesystem::rename(image_of(server), pool().data_dir(server));
    pool().restart(NodeKind::kServer, server);
  }
  pool().restart(NodeKind::kCoordinator, 0);
  pool().wait_until([](const cluster::ClusterStatus& now) { return now.servers_up == 3; });
  ASSERT_TRUE(status_says("heap accept-loss"));

  EXPECT_THAT(farheap({"heap", "accept-loss", "test", "--timeout", "60s"}).output,
              HasSubstr("Heap test is sealed"));
  EXPECT_THAT(farheap({"heap", "list"}).output, HasSubstr("SEALED"));
  EXPECT_THAT([&] { heap(); }, ::testing::ThrowsMessage<InvalidArgument>(HasSubstr("heap clone")));
  pool().wait_until_healthy();
  const std::string status = farheap({"status"}).output;
  EXPECT_THAT(status, ::testing::ContainsRegex("Sealed +heap test of tenant"));
  EXPECT_THAT(status, ::testing::Not(HasSubstr("healthy")));
  EXPECT_EQ(farheap({"heap", "get", "test", "map", "7"}).status, 2);
  EXPECT_EQ(farheap({"heap", "roots", "test"}).status, 2);
  const std::string file = pool().folder() / "export";
  EXPECT_THAT(farheap({"heap", "export", "test", file}).output, HasSubstr("is sealed"));
  EXPECT_EQ(farheap({"heap", "export", "test", file, "--accept-loss"}).status, 0);
  ASSERT_EQ(farheap({"heap", "clone", "test", "rescued"}).status, 0);
  Heap rescued = open_small_heap("rescued");
  const Map map = rescued.root<Map>("map");
  EXPECT_EQ(map.size(), 100U);
  EXPECT_EQ(map.get(7), pattern(7, kValueBytes));
  EXPECT_EQ(farheap({"heap", "remove", "test"}).status, 0);
  EXPECT_THAT(farheap({"status", "--json"}).json().at("sealed_heaps"), ::testing::IsEmpty());
}

TEST_F(PoolWithDisks, AServerOnACopyOfAnothersDiskIsRefused) {
  fill(100);
  pool().pause(NodeKind::kServer, 0);
  std::filesystem::copy(pool().data_dir(0), pool().data_dir(3));
  pool().resume(NodeKind::kServer, 0);
  pool().wait_until_healthy();
  pool().add_server();
  EXPECT_TRUE(eventually([&] {
    return pool().log_tails(NodeKind::kCoordinator).find("has a copy of the disk") !=
           std::string::npos;
  }));
  expect_filled(100);
}

TEST_F(PoolWithDisks, DisksMayComeBackAtOtherAddresses) {
  fill(1000);
  pool().pause(NodeKind::kCoordinator, 0);
  for (std::size_t server = 0; server < 3; ++server) {
    pool().kill(NodeKind::kServer, server);
    std::filesystem::rename(pool().data_dir(server), pool().data_dir(3 + server));
    pool().add_server();
  }
  pool().resume(NodeKind::kCoordinator, 0);
  fill(2000);
  expect_filled(2000);
}

}  // namespace
}  // namespace farheap::testing
