// A peer that hangs, while its kernel still acknowledges, holds nobody up for good.
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "cli/shell.hpp"
#include "transport/endpoint.hpp"

namespace farheap::testing {
namespace {

using HungNode = ShellTest;

TEST_F(HungNode, ServersLeaveACoordinatorThatHangsAndKeepOneThatIsIdle) {
  start_pool({.coordinators = 2, .servers = 2});
  const auto has_left = [&](std::size_t coordinator) {
    const std::string line =
        pool().address(NodeKind::kCoordinator, coordinator) + ", still trying: it does not answer";
    return contents_of(pool().log_file(NodeKind::kServer, 0)).find(line) != std::string::npos;
  };
  ASSERT_TRUE(eventually([&] {
    return contents_of(pool().log_file(NodeKind::kServer, 0))
               .find("linked to the coordinator at " + pool().address(NodeKind::kCoordinator, 0)) !=
           std::string::npos;
  }));
  pool().pause(NodeKind::kCoordinator, 0);
  ASSERT_TRUE(eventually([&] { return has_left(0); }));
  EXPECT_FALSE(has_left(1));
  pool().resume(NodeKind::kCoordinator, 0);
  pool().kill(NodeKind::kCoordinator, 1);
  pool().wait_until_healthy();
  fill(10);
}

TEST_F(HungNode, VerifyEndsWhenAServerThatItWaitsForDies) {
  fill(100);
  close_heap();
  pool().pause(NodeKind::kServer, 0);
  cluster::ChildProcess verify({farheap_with({"verify", "test", "--pool", pool().pool(),
                                              "--secret-file", pool().secret_file()}),
                                {},
                                pool().folder() / "verify"});
  std::this_thread::sleep_for(500ms);
  pool().kill(NodeKind::kServer, 0);
  ASSERT_TRUE(eventually([&] { return verify.poll().has_value(); }));
  EXPECT_THAT(contents_of(pool().folder() / "verify"), HasSubstr("0 are damaged"));
}

TEST_F(HungNode, VerifyOutwaitsItsTimeoutForAWalkButNotForACoordinator) {
  start_pool({.servers = 2, .coordinator_flags = {"--server-timeout=600s"}});
  fill(100);
  close_heap();
  pool().pause(NodeKind::kServer, 0);
  cluster::ChildProcess verify(
      {farheap_with({"verify", "test", "--timeout=3s", "--pool", pool().pool(), "--secret-file",
                     pool().secret_file()}),
       {},
       pool().folder() / "verify"});
  std::this_thread::sleep_for(4s);
  ASSERT_EQ(verify.poll(), std::nullopt) << contents_of(pool().folder() / "verify");
  pool().pause(NodeKind::kCoordinator, 0);
  ASSERT_TRUE(eventually([&] { return verify.poll().has_value(); }));
  EXPECT_EQ(verify.wait(), 3);
}

TEST_F(HungNode, NodesServeAndStopWhileNobodyReadsTheirLogs) {
  const cluster::ScratchFolder folder;
  const std::string log = folder.path() / "log";
  ASSERT_EQ(mkfifo(log.c_str(), 0600), 0);
  const FileDescriptor pipe(open(log.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  start_pool({.before_launch = [log](cluster::Launch& launch) {
    if (launch.kind == NodeKind::kEtcd) return;
    launch.command.insert(launch.command.begin(), {"/bin/sh", "-c", R"(exec "$@" 2>"$0")", log});
  }});
  fill(100);
  while (write(pipe.get(), "x", 1) == 1) {
  }
  pool().kill(NodeKind::kServer, 0);
  pool().add_server();
  pool().wait_until_healthy();
  expect_filled(100);
  close_heap();
  for (const auto& [kind, index] : {std::pair{NodeKind::kServer, 1}, {NodeKind::kCoordinator, 0}}) {
    pool().ask_to_stop(kind, index);
    EXPECT_TRUE(eventually([&] { return pool().exit_status(kind, index) == 0; }));
  }
}

TEST_F(HungNode, SilentConnectionsDoNotKeepMetricsFromBeingScraped) {
  start_pool({.servers = 2, .metrics = true});
  const auto dial = [&](NodeKind kind) {
    const auto endpoint = transport::Endpoint::parse(pool().metrics_address(kind, 0));
    FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const timeval prometheus_patience{.tv_sec = 10};
    setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &prometheus_patience, sizeof(timeval));
    EXPECT_EQ(connect(connection.get(), endpoint.address(), endpoint.address_length()), 0);
    return connection;
  };
  for (const NodeKind kind : {NodeKind::kCoordinator, NodeKind::kServer}) {
    // More of them than a node has threads for metrics.
    std::array<FileDescriptor, 10> silent;
    for (FileDescriptor& connection : silent) connection = dial(kind);
    const FileDescriptor scrape = dial(kind);
    const std::string request = "GET /metrics HTTP/1.0\r\n\r\n";
    ASSERT_EQ(write(scrape.get(), request.data(), request.size()), std::ssize(request));
    std::string status(12, ' ');
    ASSERT_GT(recv(scrape.get(), status.data(), status.size(), MSG_WAITALL), 0);
    EXPECT_THAT(status, HasSubstr("200"));
  }
}

}  // namespace
}  // namespace farheap::testing
