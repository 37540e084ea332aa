// Coordinators and etcd as real processes, with real heaps that must not notice what befalls them.
#include "cli/shell.hpp"

namespace farheap::testing {
namespace {

namespace fs = std::filesystem;
using PoolChanges = ShellTest;

TEST_F(PoolChanges, OutlivesItsLeaderAndAnEtcdMemberTogether) {
  start_pool({.etcd_members = 3, .coordinators = 3, .etcd_tls = true});
  fill(1000);
  const std::string leader = nlohmann::json::parse(pool().status().json)["leader"];
  for (std::size_t i = 0; i < 3; ++i) {
    if (leader.starts_with(pool().address(NodeKind::kCoordinator, i) + "@")) {
      pool().pause(NodeKind::kCoordinator, i);
    }
  }
  pool().pause(NodeKind::kEtcd, 0);
  pool().kill(NodeKind::kServer, 0);
  fill(2000);
  EXPECT_THAT(pool().wait_until_healthy().json, ::testing::Not(HasSubstr(leader)));
  expect_filled(2000);
}

TEST_F(PoolChanges, RebuildsAnEtcdThatComesBackOldAndThenEmpty) {
  const auto replace_etcd_data = [&](const fs::path& with) {
    pool().kill(NodeKind::kEtcd, 0);
    pool().kill(NodeKind::kCoordinator, 0);
    fs::remove_all(pool().etcd_data(0));
    if (!with.empty()) fs::rename(with, pool().etcd_data(0));
    pool().restart(NodeKind::kEtcd, 0);
    pool().restart(NodeKind::kCoordinator, 0);
    pool().wait_until([](const auto& now) { return now.awaits_recovery; });
    EXPECT_EQ(farheap({"pool", "recover"}).status, 0);
    pool().wait_until([](const auto& now) { return now.heaps == 1 && now.healthy; });
  };
  fill(500);
  const fs::path backup = pool().folder() / "backup";
  pool().pause(NodeKind::kEtcd, 0);
  fs::copy(pool().etcd_data(0), backup, fs::copy_options::recursive);
  pool().resume(NodeKind::kEtcd, 0);
  pool().restart(NodeKind::kServer, 0);
  expect_filled(500);
  pool().wait_until_healthy();

  replace_etcd_data(backup);
  fill(1000);
  expect_filled(1000);
  replace_etcd_data({});
  fill(1500);
  expect_filled(1500);
}

TEST_F(PoolChanges, TwoServersOfFourAreAskedToStopTogether) {
  start_pool({.servers = 4});
  fill(5000);
  pool().ask_to_stop(NodeKind::kServer, 0);
  pool().ask_to_stop(NodeKind::kServer, 1);
  pool().wait_until([&](const cluster::ClusterStatus&) {
    return pool().exit_status(NodeKind::kServer, 0) && pool().exit_status(NodeKind::kServer, 1);
  });
  EXPECT_EQ(pool().exit_status(NodeKind::kServer, 0), 0);
  EXPECT_TRUE(pool().status().healthy);
  expect_filled(5000);
}

TEST_F(PoolChanges, ANewServerTakesItsShare) {
  fill(5000);
  pool().add_server();
  pool().wait_until([](const cluster::ClusterStatus& now) {
    return now.servers_up == 4 && now.moving_shards == 0 &&
           std::ranges::all_of(now.servers, [](const auto& server) { return server.shards >= 26; });
  });
  expect_filled(5000);
}

TEST_F(PoolChanges, OneHeapCanFillMoreServersThanItStartedOn) {
  start_pool({.servers = 6,
              .server = {.capacity_bytes = 16 * kMiB},
              .coordinator_flags = {"--read-width=2", "--scatter-width=2"}});
  const std::uint64_t count = fill_until_full(heap());
  const auto status = nlohmann::json::parse(pool().wait_until_healthy().json);
  const double usable =
      status["capacity_bytes"].get<double>() - status["headroom_bytes"].get<double>();
  EXPECT_GT(2.0 * static_cast<double>(count * (kValueBytes + 56)), 0.85 * usable);
  pool().kill(NodeKind::kServer, 0);
  pool().wait_until_healthy();
  expect_filled(count);
}

}  // namespace
}  // namespace farheap::testing
