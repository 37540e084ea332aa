// A server that has stopped, and is not yet replaced, holds up only its own shards.
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

using StalledShard = FaultTest;

TEST_F(StalledShard, LeavesRoomForManyTimesWhatTheOutboxHolds) {
  constexpr Keys kAll{0, 170'000};  // The budget, and 20 times the outbox.
  constexpr std::uint32_t kKeysAtATime = 1000;
  start(8);
  Heap roomy =
      Heap::open("test", {.timeout = 10s, .runtime = Runtime({.budget_bytes = 64 * kMiB})});
  Table values(roomy);
  values.write(kAll, 1);
  roomy.flush();
  stage().pause(kCoordinator);
  stage().pause(server(0));
  const std::uint64_t write_backs = roomy.stats().total.write_backs;
  for (std::uint32_t first = 0; first < kAll.end; first += kKeysAtATime) {
    values.write({first, first + kKeysAtATime}, 2);
    std::this_thread::sleep_for(10ms);  // A stall is known only once it has lasted.
  }
  EXPECT_GT(roomy.stats().total.write_backs - write_backs, kAll.size() / 8);

  stage().heal();
  constexpr Keys kEvictedDuringTheStall{20'000, 25'000};
  insist([&] { values.push_out(kEvictedDuringTheStall); });
  EXPECT_EQ(values.tally(kEvictedDuringTheStall), all(kEvictedDuringTheStall, 2));
}

}  // namespace
}  // namespace farheap::faults
