// What a disk changes for the operator of one server.
#include <sys/socket.h>
#include <unistd.h>

#include <cmath>
#include <fstream>

#include "base/units.hpp"
#include "cli/shell.hpp"
#include "transport/endpoint.hpp"

namespace farheap::testing {
namespace {

class ServerWithDisk : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.server = {.disk = true}, .metrics = true};
  }

  std::string server_log() { return contents_of(pool().log_file(NodeKind::kServer, 0)); }

  void expect_to_stop_despite(const char* fault, const char* logged) {
    const std::filesystem::path faults = pool().data_dir(0) / "faults";
    std::filesystem::create_directory(faults);
    fill(100);
    pool().restart(NodeKind::kServer, 0);
    ASSERT_TRUE(eventually([&] { return !std::filesystem::is_empty(faults); }));
    fill(200);
    pool().wait_until_healthy();
    std::ofstream(faults / fault).close();
    // A new leader's roll must be synced, whichever shards the server has.
    pool().restart(NodeKind::kCoordinator, 0);
    fill(300);
    ASSERT_TRUE(eventually([&] { return server_log().find(logged) != std::string::npos; }));
    pool().ask_to_stop(NodeKind::kServer, 0);
    EXPECT_TRUE(eventually([&] { return pool().exit_status(NodeKind::kServer, 0) == 0; }));
    expect_filled(300);
  }

  void expect_to_hand_on_last_copies_despite(const char* fault, const char* logged) {
    const std::filesystem::path faults = pool().data_dir(0) / "faults";
    std::filesystem::create_directory(faults);
    pool().restart(NodeKind::kServer, 0);
    ASSERT_TRUE(eventually([&] { return !std::filesystem::is_empty(faults); }));
    pool().wait_until([](const auto& now) { return now.servers_up == 3; });
    fill(1000);
    close_heap();
    pool().wait_until_healthy();
    pool().kill(NodeKind::kCoordinator, 0);
    std::ofstream(faults / fault).close();
    pool().kill(NodeKind::kServer, 1);
    pool().replace_disk(1);
    pool().restart(NodeKind::kServer, 1);
    pool().restart(NodeKind::kCoordinator, 0);
    ASSERT_TRUE(eventually([&] { return server_log().find(logged) != std::string::npos; }));
    pool().ask_to_stop(NodeKind::kServer, 0);
    ASSERT_TRUE(eventually([&] { return pool().exit_status(NodeKind::kServer, 0) == 0; }));
    expect_filled(1000);
  }
};

TEST_F(ServerWithDisk, StopsThoughItsDiskHasFailed) {
  expect_to_stop_despite("failing-sync", "disk has failed");
}

TEST_F(ServerWithDisk, HandsOnTheLastCopiesThoughItsDiskHasFailed) {
  expect_to_hand_on_last_copies_despite("failing-sync", "disk has failed");
}

TEST_F(ServerWithDisk, HandsOnTheLastCopiesThoughItsDiskIsFull) {
  expect_to_hand_on_last_copies_despite("full", "is full: this server");
}

TEST_F(ServerWithDisk, StopsThoughItsDiskIsFull) {
  expect_to_stop_despite("full", "is full: this server");
}

class TwoServersWithDisks : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.disk = true}};
  }
};

TEST_F(TwoServersWithDisks, StopInTurnThoughBothDisksAreFull) {
  const auto faults = [&](std::size_t index) { return pool().data_dir(index) / "faults"; };
  const auto has_stopped = [&](std::size_t index) {
    return pool().exit_status(NodeKind::kServer, index) == 0;
  };
  for (const std::size_t index : {0, 1}) {
    std::filesystem::create_directory(faults(index));
    pool().restart(NodeKind::kServer, index);
    ASSERT_TRUE(eventually([&] { return !std::filesystem::is_empty(faults(index)); }));
  }
  pool().wait_until([](const auto& now) { return now.servers_up == 2; });
  fill(100);
  pool().wait_until_healthy();
  for (const std::size_t index : {0, 1}) std::ofstream(faults(index) / "full").close();
  pool().restart(NodeKind::kCoordinator, 0);  // A new leader's roll must be synced.
  for (const std::size_t index : {0, 1}) {
    ASSERT_TRUE(eventually([&] {
      return contents_of(pool().log_file(NodeKind::kServer, index)).find("is full") !=
             std::string::npos;
    }));
  }
  for (const std::size_t index : {0, 1}) pool().ask_to_stop(NodeKind::kServer, index);
  ASSERT_TRUE(eventually([&] { return has_stopped(0) || has_stopped(1); }));
  for (const std::size_t index : {0, 1}) std::filesystem::remove(faults(index) / "full");
  const std::size_t first = has_stopped(0) ? 0 : 1;
  EXPECT_FALSE(has_stopped(1 - first));
  pool().restart(NodeKind::kServer, first);
  ASSERT_TRUE(eventually([&] { return has_stopped(1 - first); }));
  pool().restart(NodeKind::kServer, 1 - first);
  expect_filled(100);
}

TEST_F(ServerWithDisk, ReportsTheMemoryBoundThatItLogs) {
  const auto endpoint = transport::Endpoint::parse(pool().metrics_address(NodeKind::kServer, 0));
  const FileDescriptor scrape(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(connect(scrape.get(), endpoint.address(), endpoint.address_length()), 0);
  const std::string request = "GET /metrics HTTP/1.0\r\n\r\n";
  ASSERT_EQ(write(scrape.get(), request.data(), request.size()), std::ssize(request));
  std::string page(kMiB, '\0');
  ASSERT_GT(recv(scrape.get(), page.data(), page.size(), MSG_WAITALL), 0);
  const std::string name = "\nfarheap_server_memory_bound_bytes ";
  ASSERT_THAT(page, HasSubstr(name));
  const std::uint64_t bytes = std::llround(std::stod(page.substr(page.find(name) + name.size())));
  EXPECT_THAT(server_log(), HasSubstr("in at most " + format_bytes(bytes)));
}

}  // namespace
}  // namespace farheap::testing
