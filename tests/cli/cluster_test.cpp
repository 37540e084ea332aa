// `farheap cluster up` and `down`, and what a local pool leaves behind.
#include <sys/socket.h>

#include "cli/shell.hpp"
#include "transport/socket.hpp"

namespace farheap::testing {
namespace {

namespace fs = std::filesystem;

/// How many processes have the folder on their command line.
std::size_t processes_in(const fs::path& folder) {
  std::size_t count = 0;
  for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
    if (contents_of(process.path() / "cmdline").find(folder.string()) != std::string::npos) ++count;
  }
  return count;
}

class ClusterCommand : public ::testing::Test {
 protected:
  Outcome in_folder(const std::string& script) {
    return run({"/bin/sh", "-c", R"(cd "$1" && farheap=$2 && )" + script, "sh", scratch.path(),
                cluster::sibling_program("farheap")},
               {"FARHEAP_POOL=", "FARHEAP_SECRET_FILE="});
  }
  void TearDown() override { in_folder(R"("$farheap" cluster down)"); }

  const cluster::ScratchFolder scratch;
  const fs::path folder = scratch.path() / ".farheap-cluster";
};

TEST_F(ClusterCommand, UpPrintsHowToConnectAndDownEndsEverything) {
  const Outcome up =
      in_folder(R"sh(eval "$("$farheap" cluster up --servers 2)" && cd / && "$farheap" status)sh");
  EXPECT_EQ(up.status, 0) << up.output;
  EXPECT_EQ(in_folder(R"("$farheap" status --json)").json()["servers_up"], 2);
  EXPECT_EQ(fs::status(folder).permissions(), fs::perms::owner_all);
  EXPECT_THAT(in_folder(R"("$farheap" cluster up)").output, HasSubstr("exists"));

  EXPECT_EQ(in_folder(R"("$farheap" cluster down)").status, 0);
  EXPECT_FALSE(fs::exists(folder));
  EXPECT_EQ(processes_in(folder), 0U);
  EXPECT_THAT(in_folder(R"("$farheap" cluster down)").output, HasSubstr("no pool"));
}

TEST_F(ClusterCommand, AKeptPoolOffersNoRetiredKey) {
  const Outcome outcome = in_folder(R"sh(set -e; "$farheap" cluster up --servers 2 --disk
    for step in "tenant rotate default" "key reload" "tenant key default new.key" \
        "tenant retire default" "cluster down" "cluster up"; do "$farheap" $step; done)sh");
  ASSERT_EQ(outcome.status, 0) << outcome.output;
  EXPECT_EQ(contents_of(folder / "tenant-default.key"), contents_of(scratch.path() / "new.key"));
}

TEST_F(ClusterCommand, APoolWithDisksStartsAgainAfterAKillOrADown) {
  const Outcome first = in_folder(R"("$farheap" cluster up --servers 2 --disk)");
  ASSERT_EQ(first.status, 0) << first.output;
  const auto open = [&] {
    std::string pool = contents_of(folder / "pool");
    pool.pop_back();
    return Heap::open("kept", {.pool = pool, .key_file = folder / "tenant-default.key"});
  };
  using Map = HashMap<int, int>;
  Heap heap = open();
  heap.root<Map>("map").put(1, 2);
  heap.close();
  EXPECT_THAT(in_folder(R"("$farheap" cluster up --disk)").output, HasSubstr("is running"));
  EXPECT_THAT(in_folder(R"("$farheap" cluster down)").output, HasSubstr("Its heaps stay"));

  fs::remove(folder / "pool");
  cluster::ChildProcess supervisor(
      {farheap_with({"cluster", "up", "--foreground", "--folder", folder}),
       {},
       scratch.path() / "log"});
  ASSERT_TRUE(eventually([&] { return fs::exists(folder / "pool"); }));
  supervisor.kill();
  ASSERT_TRUE(eventually([&] { return processes_in(folder) == 0; }));

  const Outcome again = in_folder(R"("$farheap" cluster up --disk)");
  ASSERT_THAT(again.output, HasSubstr("# 2 servers"));
  heap = open();
  EXPECT_EQ(heap.root<Map>("map").get(1), 2);
  heap.close();
  EXPECT_EQ(in_folder(R"("$farheap" cluster down --erase)").status, 0);
  EXPECT_FALSE(fs::exists(folder));
}

TEST_F(ClusterCommand, AKeptPoolStartsThoughItsEtcdMembersPortsAreTaken) {
  const auto open = [&] {
    const Outcome up = in_folder(R"("$farheap" cluster up --servers 2 --disk --etcd-members 3)");
    EXPECT_EQ(up.status, 0) << up.output;
    std::string pool = contents_of(folder / "pool");
    pool.pop_back();
    return Heap::open("kept", {.pool = pool, .key_file = folder / "tenant-default.key"});
  };
  const auto expect_start_number = [&](int number) {
    Heap heap = open();
    EXPECT_EQ(heap.root<int>("starts").load(), number - 1);
    heap.root<int>("starts").store(number);
    heap.close();
    EXPECT_EQ(in_folder(R"("$farheap" cluster down)").status, 0);
  };
  expect_start_number(1);
  {
    const auto addresses = nlohmann::json::parse(contents_of(folder / "shape.json"))["addresses"];
    std::vector<FileDescriptor> others;
    for (const int peer : {1, 3, 5}) {
      const auto address = transport::Endpoint::parse(addresses[peer].get<std::string>());
      others.push_back(transport::open_socket(address, SOCK_STREAM));
      transport::set_option(others.back(), SOL_SOCKET, SO_REUSEADDR, 1);
      transport::bind_socket(others.back(), address);
      ASSERT_EQ(::listen(others.back().get(), 1), 0);
    }
    expect_start_number(2);
  }
  expect_start_number(3);
}

TEST_F(ClusterCommand, DownFromAnotherPidNamespaceIsRefused) {
  const std::string apart = "unshare --map-root-user --pid --fork ";
  if (in_folder(apart + "true").status != 0) GTEST_SKIP() << "no namespace can be made here";
  ASSERT_EQ(in_folder(R"("$farheap" cluster up --servers 2)").status, 0);
  const Outcome down = in_folder(apart + R"("$farheap" cluster down)");
  EXPECT_NE(down.status, 0);
  EXPECT_THAT(down.output, HasSubstr("another container"));
  EXPECT_EQ(in_folder(R"("$farheap" status --json)").json()["servers_up"], 2);
}

TEST_F(ClusterCommand, KillingThePoolsParentLeavesNothingBehind) {
  cluster::ChildProcess supervisor(
      {farheap_with({"cluster", "up", "--foreground", "--folder", folder}),
       {},
       scratch.path() / "log"});
  ASSERT_TRUE(eventually([&] { return fs::exists(folder / "pool"); }));
  EXPECT_GE(processes_in(folder), 5U);
  supervisor.kill();
  EXPECT_TRUE(eventually([&] { return !fs::exists(folder) && processes_in(folder) == 0; }));
}

TEST_F(ClusterCommand, AKilledPoolsJanitorSparesTheNextFolderOfThatName) {
  cluster::ChildProcess supervisor(
      {farheap_with({"cluster", "up", "--foreground", "--folder", folder}),
       {},
       scratch.path() / "log"});
  ASSERT_TRUE(eventually([&] { return fs::exists(folder / "pool"); }));
  fs::rename(folder, scratch.path() / "old");
  fs::create_directories(folder / "next");
  supervisor.kill();
  ASSERT_TRUE(eventually([&] { return processes_in(folder) == 0; }));
  EXPECT_TRUE(fs::exists(folder / "next"));
  EXPECT_FALSE(fs::exists(scratch.path() / "old"));
}

TEST_F(ClusterCommand, DownRemovesItsOwnFolderAfterThatHasMoved) {
  ASSERT_EQ(in_folder(R"("$farheap" cluster up --servers 2)").status, 0);
  fs::rename(folder, scratch.path() / "old");
  fs::create_directories(folder / "next");
  EXPECT_EQ(in_folder(R"("$farheap" cluster down --folder old)").status, 0);
  EXPECT_TRUE(fs::exists(folder / "next"));
  EXPECT_FALSE(fs::exists(scratch.path() / "old"));
}

TEST(LocalCluster, ANodeThatCannotStartIsQuoted) {
  EXPECT_THAT([] { const cluster::LocalCluster pool({.coordinator_flags = {"--no-such-flag"}}); },
              ::testing::ThrowsMessage<Error>(HasSubstr("--no-such-flag")));
}

}  // namespace
}  // namespace farheap::testing
