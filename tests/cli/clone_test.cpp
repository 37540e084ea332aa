// `Heap::clone` and `farheap heap clone`. tests/sim/hazards/snapshot_test.cpp has more faults.
#include <csignal>
#include <cstdlib>
#include <future>

#include "base/pause_point.hpp"
#include "cli/shell.hpp"
#include "farheap/farheap.hpp"
#include "protocol/object.hpp"
#include "runtime/api/heap_builder.hpp"
#include "support/victim.hpp"

namespace farheap::testing::cloning {
namespace {

using ::testing::ThrowsMessage;

class Clone : public ShellTest {
 protected:
  static constexpr std::uint64_t kValues = 3000;

  /// Runs `event` once the snapshot is taken, and nearly all of it is still to be read.
  static void clone_beside(const std::function<void()>& event) {
    bool has_run = false;
    const PauseAction action("clone.page", [&] {
      if (!std::exchange(has_run, true)) event();
    });
    Heap::clone("test", "clone");
  }
  void expect_clone_as_filled() {
    close_heap();
    Heap clone = Heap::open("clone", {.create = false});
    const Map map = clone.root<Map>("map");
    EXPECT_EQ(map.size(), kValues);
    for (const auto& [key, value] : map) ASSERT_EQ(value, pattern(key, kValueBytes));
    EXPECT_EQ(heap_count(), 2U);
  }
  std::size_t heap_count() { return farheap({"heap", "list", "--json"}).json().size(); }
};

const VictimRole kEagerAnalyst("eager-analyst", [](Progress& /*progress*/,
                                                   std::uint64_t /*unused*/) {
  Heap::open("clone", {.create = false, .take_over = true, .wait_for_owner = Milliseconds(0)})
      .close();
  std::_Exit(0);
});

constexpr const char* kFaultsOfPool = "FAULTS_OF_POOL";

// If a sleep is too short, the copies agree, and the test passes more easily.
const VictimRole kCutOffRemover("cut-off-remover", [](Progress& /*progress*/,
                                                      std::uint64_t server) {
  const PauseAction cut_off("root.marked", [server] {
    const std::string file = std::getenv(kFaultsOfPool);
    std::ofstream(file + ".new") << "from=remover to=coordinator-0 block\n"
                                 << "from=remover to=server-" << server << " block\n";
    std::filesystem::rename(file + ".new", file);
    std::this_thread::sleep_for(200ms);
    std::thread([] {
      std::this_thread::sleep_for(200ms);
      static_cast<void>(std::raise(SIGKILL));
    }).detach();
  });
  Heap heap = open_small_heap();
  heap.remove_root("map");
  heap.flush();
});

// The repair cannot begin until the clone has said that it waits, which no timeout then ends.
TEST_F(Clone, WaitsForARepairAndSaysSo) {
  start_pool({.servers = 2});
  fill(kValues);
  const PauseAction action("clone.saved", [&] {
    pool().kill(NodeKind::kServer, 0);
    pool().wait_until([](const auto& now) { return now.servers_up == 1; });
  });
  int notices = 0;
  const auto allow_repair = [&] {
    ++notices;
    pool().add_server();
  };
  runtime::clone_once({.name = "test", .clone_name = "clone"}, {}, [](auto, auto) {}, allow_repair);
  EXPECT_EQ(notices, 1);
  expect_clone_as_filled();
}

TEST_F(Clone, HasNothingThatWasWrittenOrClearedAfterItsInstant) {
  fill(kValues);
  clone_beside([&] {
    Map map = heap().root<Map>("map");
    for (std::uint64_t key = 0; key < 2 * kValues; key += 2) map.put(key, "later");
    heap().flush();
    map.clear();
    heap().flush();
  });
  EXPECT_TRUE(heap().root<Map>("map").empty());
  expect_clone_as_filled();
}

TEST_F(Clone, FinishesAGroupThatOnlyItsJournalHolds) {
  auto balances = heap().root<HashMap<int, int>>("balances");
  heap().atomically([&](Group& group) {
    for (int account = 0; account < 100; ++account) group.put(balances, account, 0);
  });
  heap().flush();
  PauseGate journaled("groups.journaled");
  heap().atomically([&](Group& group) {
    for (int account = 0; account < 50; ++account) group.erase(balances, account);
    for (int account = 50; account < 200; ++account) group.put(balances, account, account);
  });
  journaled.wait_until_reached();
  const Outcome outcome = farheap({"heap", "clone", "test", "clone"});
  journaled.release();
  ASSERT_EQ(outcome.status, 0) << outcome.output;
  close_heap();
  Heap clone = open_small_heap("clone");
  balances = clone.root<HashMap<int, int>>("balances");
  EXPECT_EQ(balances.size(), 150U);
  for (const auto& [account, cents] : balances) EXPECT_EQ(cents, account);
}

TEST_F(Clone, OutlivesAServerAndTheLeader) {
  start_pool({.servers = 4});
  fill(kValues);
  clone_beside([&] {
    pool().kill(NodeKind::kServer, 0);
    pool().restart(NodeKind::kCoordinator, 0);
  });
  expect_clone_as_filled();
}

TEST_F(Clone, StartsAgainIfBothServersOfAShardAreDrained) {
  start_pool({.servers = 2});
  fill(kValues);
  clone_beside([&] {
    for (int added = 0; added < 2; ++added) pool().add_server();
    pool().wait_until([](const cluster::ClusterStatus& status) { return status.servers_up == 4; });
    for (const std::size_t index : {0, 1})
      ASSERT_EQ(farheap({"server", "drain", pool().address(NodeKind::kServer, index)}).status, 0);
  });
  expect_clone_as_filled();
}

TEST_F(Clone, ThatIsRefusedLeavesNothing) {
  fill(10 * kValues);
  EXPECT_THROW(Heap::clone("absent", "clone"), NotFound);
  for (const char* name : {"test", "", "a\tb"})
    EXPECT_THROW(Heap::clone("test", name), InvalidArgument);
  const auto reported = [&] { return farheap({"heap", "show", "test", "--json"}).json(); };
  ASSERT_TRUE(eventually([&] { return reported()["used_bytes"] > 60'000'000; }));
  ASSERT_EQ(farheap({"tenant", "quota", "default", "100MiB"}).status, 0);
  EXPECT_THAT([] { Heap::clone("test", "clone"); },
              ThrowsMessage<PoolFull>(HasSubstr("raise the quota, or export the heap")));
  EXPECT_EQ(heap_count(), 1U);
}

TEST_F(Clone, IsRefusedInAFullPoolWhereAnExportWorks) {
  start_pool({.servers = 3, .server = {.capacity_bytes = 8 * kMiB}});
  fill_until_full(heap());
  EXPECT_THROW(Heap::clone("test", "clone"), PoolFull);
  EXPECT_EQ(heap_count(), 1U);
  EXPECT_EQ(farheap({"heap", "export", "test", pool().folder() / "export"}).status, 0);
}

TEST_F(Clone, GivesWayToAHeapThatTookItsNameMeanwhile) {
  fill(10);
  EXPECT_THROW(clone_beside([] { open_small_heap("clone").root<int>("mine").store(7); }),
               InvalidArgument);
  EXPECT_EQ(heap_count(), 2U);
  EXPECT_EQ(open_small_heap("clone").root<int>("mine").load(), 7);
}

TEST_F(Clone, ThatIsUnfinishedCanBeNeitherClonedNorExported) {
  fill(kValues);
  clone_beside([&] {
    for (const auto& listed : farheap({"heap", "list", "--json"}).json()) {
      if (listed["name"] == "test") continue;
      for (const char* command : {"clone", "export"}) {
        EXPECT_THAT(farheap({"heap", command, listed["id"], pool().folder() / "half"}).output,
                    HasSubstr("is unfinished"));
      }
    }
    EXPECT_EQ(heap_count(), 2U);
  });
  expect_clone_as_filled();
}

TEST_F(Clone, SucceedsThoughAProgramTakesItOverAsSoonAsItHasItsName) {
  fill(kValues);
  close_heap();
  const PauseAction action("clone.named", [] { EXPECT_EQ(Victim(kEagerAnalyst, 0).wait(), 0); });
  EXPECT_NO_THROW(Heap::clone("test", "clone"));
  expect_clone_as_filled();
}

TEST_F(Clone, HasARootWholeOrNotAtAllThoughOnlyOneServerHadItsRemoval) {
  const cluster::ScratchFolder folder;
  const std::string faults = folder.path() / "faults";
  start_pool({.servers = 4, .environment = {"FARHEAP_FAULTS=" + faults}});
  fill(kValues);
  close_heap();
  const nlohmann::json about = farheap({"heap", "show", "test", "--json"}).json();
  constexpr protocol::ContainerId kRoots = 2;
  const std::uint64_t seed =
      protocol::container_seed(std::stoull(about["id"].get<std::string>(), nullptr, 16), kRoots);
  const protocol::ShardIndex shard = protocol::shard_of(
      protocol::key_hash(seed, "map"), static_cast<std::uint32_t>(about["shards"].size()));
  const auto holder = [&](std::size_t copy) {
    const std::string address = about["shards"][shard]["copies"][copy]["address"];
    std::size_t index = 0;
    while (pool().address(NodeKind::kServer, index) != address) ++index;
    return index;
  };
  ::setenv("FARHEAP_NAME", "remover", 1);
  ::setenv(kFaultsOfPool, faults.c_str(), 1);
  EXPECT_EQ(Victim(kCutOffRemover, holder(0)).wait(), 128 + SIGKILL);
  ::unsetenv("FARHEAP_NAME");

  clone_beside([&] { pool().kill(NodeKind::kServer, holder(1)); });
  Heap clone = Heap::open("clone", {.create = false});
  for (const std::string& name : clone.root_names())
    EXPECT_EQ(clone.root<Map>(name).size(), kValues);
}

TEST_F(Clone, KeepsToItsRate) {
  fill(kValues);
  const Outcome outcome = farheap({"heap", "clone", "test", "clone", "--rate", "3MB", "--json"});
  EXPECT_GT(nlohmann::json::parse(outcome.output.substr(outcome.output.find('{')))["seconds"], 1);
}

const VictimRole kDyingCloner("dying-cloner", [](Progress& /*progress*/, std::uint64_t /*unused*/) {
  const PauseAction action("clone.page", [] { static_cast<void>(std::raise(SIGKILL)); });
  Heap::clone("test", "clone");
});

TEST_F(Clone, WhoseCallerDiesLeavesNothing) {
  fill(10);
  EXPECT_EQ(Victim(kDyingCloner, 0).wait(), 128 + SIGKILL);
  EXPECT_TRUE(eventually([&] { return heap_count() == 1; }));
}

}  // namespace
}  // namespace farheap::testing::cloning
