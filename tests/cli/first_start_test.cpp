// A pool that is started node by node, with an empty etcd, as an operator does it.
#include <array>
#include <deque>

#include "cli/shell.hpp"

namespace farheap::testing {
namespace {

class FirstStart : public ShellTest {
 protected:
  /// A pool that has had no heap leaves no trace but in etcd.
  void empty_etcd_and_restart_coordinator() {
    pool().kill(NodeKind::kCoordinator, 0);
    pool().kill(NodeKind::kEtcd, 0);
    std::filesystem::remove_all(pool().etcd_data(0));
    pool().restart(NodeKind::kEtcd, 0);
    pool().restart(NodeKind::kCoordinator, 0);
  }

  bool status_says(const std::string& text) {
    return eventually([&] { return farheap({"status"}).output.find(text) != std::string::npos; });
  }
};

TEST_F(FirstStart, AnEmptyEtcdWaitsForPoolInit) {
  start_pool({.servers = 2});
  empty_etcd_and_restart_coordinator();
  ASSERT_TRUE(status_says("farheap pool init"));
  for (int times = 0; times < 2; ++times) EXPECT_EQ(farheap({"pool", "init"}).status, 0);
  fill(10);
}

// Servers with disks are not up until the wait has ended, and that must not hide its reason.
TEST_F(FirstStart, APoolWithDisksSaysThatItWaitsForPoolInit) {
  start_pool({.servers = 2, .server = {.disk = true}});
  for (std::size_t server = 0; server < 2; ++server) pool().kill(NodeKind::kServer, server);
  empty_etcd_and_restart_coordinator();
  for (std::size_t server = 0; server < 2; ++server) pool().restart(NodeKind::kServer, server);
  ASSERT_TRUE(status_says("farheap pool init"));
  EXPECT_EQ(farheap({"pool", "init"}).status, 0);
  fill(10);
}

TEST_F(FirstStart, ASecretThatHasJustBeenMadeIsNoProofThatThePoolIsNew) {
  const cluster::ScratchFolder folder;
  const std::string secret = folder.path() / "secret";
  ASSERT_EQ(farheap({"key", "new", secret}).status, 0);
  const auto starts_with_status = [&](const std::string& etcd_prefix, const std::string& text) {
    const cluster::ReservedPort boss;
    const std::array<cluster::ReservedPort, 2> ports;
    std::deque<cluster::ChildProcess> nodes;
    const auto start = [&](Words words) {
      words.insert(words.end(), {"--secret-file", secret});
      nodes.emplace_back(cluster::ChildOptions{farheap_with(words), {}, folder.path() / "log"});
    };
    start({"coordinator", "--listen", boss.address(), "--etcd-prefix", etcd_prefix, "--etcd",
           "http://" + pool().address(NodeKind::kEtcd, 0)});
    for (const cluster::ReservedPort& port : ports) {
      start({"server", "--listen", port.address(), "--coordinators", boss.address(), "--capacity",
             "64MiB"});
    }
    return eventually([&] {
      const Outcome status = farheap({"status", "--pool", boss.address(), "--secret-file", secret});
      return status.output.find(text) != std::string::npos;
    });
  };
  EXPECT_TRUE(starts_with_status("/new/", "farheap pool init"));
}

}  // namespace
}  // namespace farheap::testing
