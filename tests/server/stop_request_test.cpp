// When a server that its coordinators refuse may stop with no leader's word.
#include "server/replica/stop_request.hpp"

#include <gmock/gmock.h>

#include "server/replica_fixture.hpp"

namespace farheap::server {
namespace {

using RefusedStop = ReplicaTest;

bool leaves_in_the_end(StopRequest& stop) {
  for (int call = 0; call < 100; ++call) stop.next_call();
  return stop.may_leave();
}

TEST_F(RefusedStop, AServerThatHoldsNothingGoes) {
  const TestServer empty(*this, 5);
  StopRequest stop(empty.holdings);
  EXPECT_FALSE(leaves_in_the_end(stop));
  stop.refused("another pool's");
  EXPECT_TRUE(leaves_in_the_end(stop));
}

TEST_F(RefusedStop, OneWithCopiesInMemoryAloneStaysAndSaysWhy) {
  StopRequest stop(server(1).holdings);
  stop.refused("another pool's");
  EXPECT_FALSE(leaves_in_the_end(stop));
  EXPECT_THAT(stop.waiting_for(), ::testing::ContainsRegex("another pool's.*SIGKILL"));
}

}  // namespace
}  // namespace farheap::server
