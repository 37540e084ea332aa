// Nodes' flags and TOML files.
#include <csignal>

#include "cli/shell.hpp"

namespace farheap::testing {
namespace {

class Settings : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override { return {.servers = 0}; }

  std::string file_with(const std::string& text) {
    const std::filesystem::path path = pool().folder() / "settings.toml";
    std::ofstream(path) << "secret_file = '" << pool().secret_file() << "'\n" << text;
    return path;
  }

  void expect_refused(const Words& arguments, const std::string& culprit) {
    const Outcome outcome = farheap(arguments);
    EXPECT_EQ(outcome.status, 3);
    EXPECT_THAT(outcome.output, HasSubstr(culprit));
  }
};

TEST_F(Settings, AServerTakesAFileAndFlagsOverrideIt) {
  const std::string file = file_with("coordinators = ['" + pool().pool() + R"(']
    listen = "127.0.0.1:0"
    capacity = "48MiB"
    workers = 2
    failure_domain = "from the file")");
  cluster::ChildProcess server({farheap_with({"server", "--config", file, "--failure-domain=flag"}),
                                {},
                                pool().folder() / "log"});
  const auto status = pool().wait_until([](const auto& now) { return now.servers_up == 1; });
  const nlohmann::json joined = nlohmann::json::parse(status.json)["servers"][0];
  EXPECT_EQ(joined["capacity_bytes"], 48 * kMiB);
  EXPECT_EQ(joined["workers"], 2);
  EXPECT_EQ(joined["failure_domain"], "flag");
  server.signal(SIGTERM);
  EXPECT_EQ(server.wait(), 0);
}

TEST_F(Settings, ACoordinatorTakesAFile) {
  const cluster::ReservedPort port;
  const std::string file = file_with("listen = '" + port.address() + "'\netcd = ['http://" +
                                     pool().address(NodeKind::kEtcd, 0) + R"(']
    etcd_prefix = "/another/"
    rebalance = false
    owner_timeout = "5s")");
  cluster::ChildProcess coordinator(
      {farheap_with({"coordinator", "--config", file}), {}, pool().folder() / "log"});
  EXPECT_THAT(farheap({"status", "--timeout=60s", "--pool", port.address()}).output,
              HasSubstr(port.address() + "@"));
  coordinator.signal(SIGTERM);
  EXPECT_EQ(coordinator.wait(), 0);
}

TEST_F(Settings, MistakesAreRefusedByName) {
  expect_refused({"server", "--config", file_with("capacty = '1GiB'")}, "settings.toml:2: capacty");
  expect_refused({"server", "--config", file_with("capacity = 'a lot'")}, "a lot");
  expect_refused({"server", "--config", file_with("workers = 0")}, "workers");
  expect_refused({"server", "--config", file_with("[server]")}, "settings.toml:2: server");
  expect_refused({"server", "--config", file_with("capacity = 48GiB")}, "settings.toml:2");
  expect_refused({"server", "--config", file_with("capacity = '1GiB'")}, "--coordinators");
  expect_refused({"server", "--config", "/no/such.toml"}, "/no/such.toml");
  expect_refused({"coordinator", "--config", file_with("read_with = 2")}, "read_with");
  expect_refused({"coordinator", "--config", file_with("etcd = '127.0.0.1:1'")}, "https://");
  expect_refused({"coordinator", "--config", file_with("etcd = 'http://127.0.0.1:1'"), "--listen",
                  pool().pool()},
                 pool().pool());
  expect_refused(
      {"coordinator", "--config", file_with("etcd = 'http://127.0.0.1:1'"), "--owner-timeout=0s"},
      "--owner-timeout");
  expect_refused({"coordinator", "--lisen=127.0.0.1:1"}, "--lisen");
  expect_refused({"status", "--pool", "127.0.0.1"}, "127.0.0.1");
}

}  // namespace
}  // namespace farheap::testing
