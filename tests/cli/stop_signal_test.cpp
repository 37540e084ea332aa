// Which signals stop a node.
#include <csignal>

#include "cli/shell.hpp"

namespace farheap::testing {
namespace {

class UnderNohup : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.before_launch = [](cluster::Launch& launch) {
      if (launch.kind != NodeKind::kEtcd)
        launch.command.insert(launch.command.begin(), "/usr/bin/nohup");
    }};
  }
};

TEST_F(UnderNohup, ANodeDoesNotTakeSighup) {
  for (const NodeKind kind : {NodeKind::kCoordinator, NodeKind::kServer}) {
    const std::string status =
        contents_of("/proc/" + std::to_string(pool().pid(kind, 0)) + "/status");
    const auto has_sighup = [&](const std::string& set) {
      return (std::stoull(status.substr(status.find(set) + set.size()), nullptr, 16) >>
                  (SIGHUP - 1) &
              1) != 0;
    };
    EXPECT_TRUE(has_sighup("SigIgn:"));
    EXPECT_FALSE(has_sighup("SigBlk:"));
  }
}

}  // namespace
}  // namespace farheap::testing
