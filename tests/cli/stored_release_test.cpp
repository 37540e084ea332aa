// What a release stored opens whole. tests/upgrade/fixtures/make-stopped wrote the files.
#include "cli/shell.hpp"
#include "coordinator/io/etcd_client.hpp"
#include "upgrade/fixtures/every_root.hpp"

namespace farheap::testing {
namespace {

class StoredRelease : public ShellTest, public ::testing::WithParamInterface<const char*> {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.disk = true}};
  }

  static std::filesystem::path stored(const std::string& name = "") {
    return std::filesystem::path(FARHEAP_SOURCE_DIR "/tests/upgrade/fixtures") /
           (std::string("stopped-") + GetParam()) / name;
  }

  void restart_as_the_stored_pool() {
    pool().kill(NodeKind::kCoordinator, 0);
    pool().kill(NodeKind::kEtcd, 0);
    std::filesystem::remove_all(pool().etcd_data(0));
    pool().restart(NodeKind::kEtcd, 0);
    load_etcd();
    for (const auto& file : std::filesystem::directory_iterator(stored())) {
      if (file.path().filename().string().starts_with("farheap-")) {
        std::filesystem::copy(file, pool().folder());  // The coordinator's notes.
      }
    }
    std::ofstream(pool().secret_file()) << contents_of(stored("secret"));
    const std::string key_file = pool().key_file();
    std::filesystem::remove(key_file);
    ASSERT_EQ(farheap({"tenant", "key", "default", key_file}).status, 0);
    for (const std::size_t server : {0, 1}) {
      pool().kill(NodeKind::kServer, server);
      std::filesystem::remove_all(pool().data_dir(server));
      std::filesystem::copy(stored("disk-" + std::to_string(server)), pool().data_dir(server));
      pool().restart(NodeKind::kServer, server);
    }
    pool().restart(NodeKind::kCoordinator, 0);
    ASSERT_TRUE(eventually([&] { return farheap({"status"}).status == 0; }))
        << farheap({"status"}).output;
  }

  void load_etcd() {
    coordinator::StoreRequest request{.new_claim = contents_of(stored("etcd/leader")),
                                      .identity = contents_of(stored("etcd/pool"))};
    if (exists(stored("etcd/syncs1"))) request.sync_counts = contents_of(stored("etcd/syncs1"));
    for (const auto& file : std::filesystem::directory_iterator(stored("etcd/data/heap1"))) {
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
    // A log that is shorter than the claim says would show a restore.
    constexpr int kStepsInStoredLog = 32;
    for (int step = 0; step < kStepsInStoredLog; ++step)
      etcd.apply({.expected_claim = request.new_claim, .new_claim = request.new_claim});
  }

  /// The second opening reads whatever the first one migrated.
  static void expect_whole() {
    for (int opening = 0; opening < 2; ++opening) {
      for (const char* name : {"closed", "crashed"}) {
        Heap heap = open_small_heap(name);
        EXPECT_EQ(fixture::describe(heap), contents_of(stored("whole.txt"))) << name;
        heap.close();
      }
      Heap lossy = open_small_heap("lossy");
      EXPECT_EQ(fixture::describe_names(lossy), contents_of(stored("lossy.txt")));
      lossy.close();
    }
  }
};

TEST_P(StoredRelease, ItsExportsOpenWhole) {
  for (const std::string name : {"closed", "crashed", "lossy"}) {
    const Outcome imported = farheap({"heap", "import", stored(name + ".farheap")});
    ASSERT_EQ(imported.status, 0) << imported.output;
  }
  expect_whole();
}

TEST_P(StoredRelease, ItsStoppedPoolOpensWholeWithNoOperator) {
  ASSERT_NO_FATAL_FAILURE(restart_as_the_stored_pool());
  expect_whole();
}

TEST_P(StoredRelease, ItsHeapsArePublishedAndReadWhole) {
  ASSERT_NO_FATAL_FAILURE(restart_as_the_stored_pool());
  for (const std::string name : {"closed", "crashed"}) {
    Heap heap = open_small_heap(name);
    if (name == "crashed") fixture::describe(heap);  // Its roots are repaired as they open.
    heap.publish(name);
    heap = Heap::open_published(name);
    EXPECT_EQ(fixture::describe(heap), contents_of(stored("whole.txt"))) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, StoredRelease, ::testing::Values("0.6", "0.7"));

using StoredVersion = StoredRelease;

TEST_P(StoredVersion, IsReadWholeAndTheNextFollowsIt) {
  ASSERT_NO_FATAL_FAILURE(restart_as_the_stored_pool());
  Heap table = Heap::open_published("table");
  EXPECT_EQ(fixture::describe(table), contents_of(stored("whole.txt")));
  open_small_heap("closed").publish("table");
  EXPECT_EQ(table.open_newer().value().version(), 2U);
}

TEST_P(StoredVersion, ItsExportOpensWhole) {
  const Outcome imported = farheap({"heap", "import", stored("table.farheap"), "copy"});
  ASSERT_EQ(imported.status, 0) << imported.output;
  Heap copy = open_small_heap("copy");
  EXPECT_EQ(fixture::describe(copy), contents_of(stored("whole.txt")));
}

INSTANTIATE_TEST_SUITE_P(Releases, StoredVersion, ::testing::Values("0.7"));

}  // namespace
}  // namespace farheap::testing
