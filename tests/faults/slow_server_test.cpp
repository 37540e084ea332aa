// A server that is alive and heard by the coordinator, but slow.
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

class SlowServer : public FaultTest {
 protected:
  void SetUp() override {
    start(4);
    open_with(kKeys);
  }

  /// Writes and flushes until server 0 holds nothing, and then checks every key.
  void expect_it_to_be_replaced() {
    Version version = 1;
    ASSERT_TRUE(eventually([&] {
      table().write({0, 100}, ++version);
      heap().flush();
      return summary_of(0).shards == 0;
    }));
    EXPECT_THAT(pool().log_tails(NodeKind::kCoordinator), ::testing::HasSubstr("is slow"));
    table().push_out(kKeys);
    EXPECT_EQ(table().tally(kKeys), (Tally{{version, 100}, {1, kKeys.size() - 100}}));
  }
};

TEST_F(SlowServer, BehindASlowLinkIsReplaced) {
  network().delay(kMe, "server-0", 150ms);
  expect_it_to_be_replaced();
}

}  // namespace
}  // namespace farheap::faults
