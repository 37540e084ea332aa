// Real servers with disks that come from elsewhere: another pool, another server, or release 0.5.0.
#include "cli/shell.hpp"
#include "coordinator/io/etcd_client.hpp"
#include "upgrade/fixtures/types.hpp"

namespace farheap::testing {
namespace {

class ForeignDisks : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.disk = true}};
  }

  /// tests/upgrade/fixtures/make-pool wrote it.
  static std::filesystem::path old_pool() {
    return FARHEAP_SOURCE_DIR "/tests/upgrade/fixtures/stopped-0.5";
  }

  void restart_with_copy_of(const std::filesystem::path& disk, std::size_t server) {
    pool().kill(NodeKind::kServer, server);
    std::filesystem::remove_all(pool().data_dir(server));
    std::filesystem::copy(disk, pool().data_dir(server));
    pool().restart(NodeKind::kServer, server);
  }

  bool logs(std::size_t server, const std::string& text) {
    return eventually([&] {
      return contents_of(pool().log_file(NodeKind::kServer, server)).find(text) !=
             std::string::npos;
    });
  }

  void start_the_old_pool(bool with_its_etcd) {
    pool().kill(NodeKind::kCoordinator, 0);
    pool().kill(NodeKind::kEtcd, 0);
    std::filesystem::remove_all(pool().etcd_data(0));
    pool().restart(NodeKind::kEtcd, 0);
    if (with_its_etcd) load_the_old_etcd();
    restart_with_copy_of(old_pool() / "disk-0", 0);
    restart_with_copy_of(old_pool() / "disk-1", 1);
    pool().restart(NodeKind::kCoordinator, 0);
    if (!with_its_etcd) {
      pool().wait_until([](const auto& now) { return now.servers.size() == 2; });
      pool().recover();
    }
    pool().wait_until_healthy();
  }

  void load_the_old_etcd() {
    coordinator::StoreRequest request{.new_claim = contents_of(old_pool() / "etcd/leader")};
    for (const auto& file : std::filesystem::directory_iterator(old_pool() / "etcd/data/heap1")) {
      request.writes.push_back({"heap1/" + file.path().filename().string(), contents_of(file)});
    }
    coordinator::EtcdClient etcd({.endpoints = {"http://" + pool().address(NodeKind::kEtcd, 0)}});
    ASSERT_TRUE(eventually([&] {
      try {
        return etcd.apply(request).claim == request.new_claim;
      } catch (const Unavailable&) {
        return false;
      }
    }));
  }

  void expect_the_old_heap() {
    Heap old = open_small_heap("old");
    auto cache = old.root<fixture::Numbers>("cache", fixture::kCacheBytes);
    for (std::uint32_t number = 0; number < fixture::kEntries; ++number) {
      ASSERT_EQ(cache.get(number), number);
    }
  }
};

TEST_F(ForeignDisks, AStoppedPoolOfRelease05OpensWholeAndItsDisksThenNameIt) {
  start_the_old_pool(/*with_its_etcd=*/true);
  expect_the_old_heap();
  const cluster::ScratchFolder kept;
  pool().kill(NodeKind::kServer, 0);
  std::filesystem::copy(pool().data_dir(0), kept.path() / "disk");

  start_pool({.server = {.disk = true}});
  restart_with_copy_of(kept.path() / "disk", 2);
  ASSERT_TRUE(logs(2, "which has another secret"));
  EXPECT_THAT(farheap({"status"}).output, HasSubstr("is refused: it belongs to pool"));
  EXPECT_EQ(pool().status().heaps, 0U);
  pool().ask_to_stop(NodeKind::kServer, 2);
  EXPECT_TRUE(eventually([&] { return pool().exit_status(NodeKind::kServer, 2) == 0; }));
}

TEST_F(ForeignDisks, ThoseOfRelease05OpenWholeWithAnEmptyEtcd) {
  start_the_old_pool(/*with_its_etcd=*/false);
  expect_the_old_heap();
}

TEST_F(ForeignDisks, OneFromAnotherPoolOfRelease05IsRefused) {
  const std::size_t added = pool().add_server();
  restart_with_copy_of(old_pool() / "disk-0", added);
  EXPECT_TRUE(logs(added, "shares no server with this one"));
  EXPECT_EQ(pool().status().heaps, 0U);
}

TEST_F(ForeignDisks, AServerEndsOnceACopyOfItsDiskHasTakenItsPlace) {
  const std::size_t twin = pool().add_server();
  pool().wait_until_healthy();
  pool().drain(twin);
  fill(10);
  close_heap();
  pool().pause(NodeKind::kServer, 0);
  restart_with_copy_of(pool().data_dir(0), twin);
  pool().wait_until([&](const cluster::ClusterStatus& now) {
    return std::ranges::any_of(now.servers, [&](const cluster::ServerSummary& one) {
      return one.up && one.shards > 0 && one.address == pool().address(NodeKind::kServer, twin);
    });
  });
  fill(200);
  pool().resume(NodeKind::kServer, 0);
  ASSERT_TRUE(logs(0, "has taken its place"));
  EXPECT_TRUE(eventually([&] { return pool().exit_status(NodeKind::kServer, 0) > 0; }));
  expect_filled(200);
}

/// The third server says that it is at the first one's address.
class CopiedSettings : public ForeignDisks {
 protected:
  static constexpr std::size_t kTwin = 2;

  cluster::ClusterOptions pool_options() const override {
    cluster::ClusterOptions options = ForeignDisks::pool_options();
    options.before_launch = [first = std::make_shared<std::string>()](cluster::Launch& launch) {
      if (launch.kind != NodeKind::kServer) return;
      if (launch.index == 0) *first = launch.address;
      if (launch.index == kTwin) launch.command.push_back("--advertise=" + *first);
    };
    return options;
  }

  void pause_the_first_and_copy_its_disk() {
    fill(10);
    close_heap();
    pool().pause(NodeKind::kServer, 0);
    std::filesystem::copy(pool().data_dir(0), pool().data_dir(kTwin));
  }
};

TEST_F(CopiedSettings, ATwinWaitsWhileTheFirstIsHeard) {
  pause_the_first_and_copy_its_disk();
  pool().resume(NodeKind::kServer, 0);
  pool().wait_until_healthy();
  pool().add_server();
  EXPECT_TRUE(logs(kTwin, "it has a copy of the disk"));
}

TEST_F(CopiedSettings, ATwinDoesNotCountWhileItsAddressLeadsToTheFirst) {
  pause_the_first_and_copy_its_disk();
  const auto epoch = [&] { return farheap({"heap", "show", "test", "--json"}).json()["epoch"]; };
  const nlohmann::json before = epoch();
  pool().add_server();
  ASSERT_TRUE(eventually([&] { return epoch() > before; }));  // It is being briefed.
  for (int look = 0; look < 20; ++look) {
    ASSERT_LT(pool().status().servers_up, 2U);
    std::this_thread::sleep_for(100ms);
  }
}

TEST_F(CopiedSettings, TheFirstEndsOnceItsTwinHasBeenBriefedEvenUnderAnotherLeader) {
  pause_the_first_and_copy_its_disk();
  const auto epoch = [&] { return farheap({"heap", "show", "test", "--json"}).json()["epoch"]; };
  const nlohmann::json before = epoch();
  pool().add_server();
  // With no owner and no spare server, only a briefing changes the record.
  ASSERT_TRUE(eventually([&] { return epoch() > before; }));
  pool().kill(NodeKind::kServer, kTwin);
  pool().kill(NodeKind::kCoordinator, 0);
  pool().restart(NodeKind::kCoordinator, 0);
  pool().resume(NodeKind::kServer, 0);
  ASSERT_TRUE(logs(0, "has taken its place"));
  EXPECT_TRUE(eventually([&] { return pool().exit_status(NodeKind::kServer, 0) > 0; }));
}

}  // namespace
}  // namespace farheap::testing
