// A node that hangs, while its kernel still acknowledges, holds nobody up for good.
#include "cli/shell.hpp"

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

}  // namespace
}  // namespace farheap::testing
