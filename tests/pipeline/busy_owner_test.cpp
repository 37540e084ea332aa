// Faults that strike while the program's own threads do the runtime's background work.
#include "pipeline/busy_owner.hpp"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "farheap/errors.hpp"
#include "support/pool_test.hpp"

namespace farheap::testing {
namespace {

using cluster::NodeKind;

constexpr std::uint64_t kStepsBetweenFaults = 10'000;

class BusyOwnerTest : public PoolTest {
 protected:
  void SetUp() override {
    PoolTest::SetUp();
    Heap heap = BusyOwner::open();
    BusyOwner::fill(heap);
    pool().wait_until_healthy();
  }
  static void audit(const Progress& progress) {
    Heap heap = BusyOwner::open({.take_over = true, .wait_for_owner = Milliseconds(0)});
    BusyOwner::audit(heap, progress);
  }
};

const VictimRole kBusyOwner("busy-owner", [](Progress& progress, std::uint64_t /*argument*/) {
  const OnTwoCpus confined;
  Heap heap = BusyOwner::open();
  for (BusyOwner owner(heap, progress);; owner.flush()) owner.await_steps(kStepsBetweenFaults);
});

TEST_F(BusyOwnerTest, ACrashKeepsWhatWasFlushedAndLeavesNoPointerDangling) {
  Victim victim(kBusyOwner, 0);
  audit(victim.kill_when([](const Progress& progress) {
    return static_cast<std::uint32_t>(progress.flushed) >= 4 * kStepsBetweenFaults;
  }));
}

TEST_F(BusyOwnerTest, EachVisitRunsOnceWhileServersPauseAndDie) {
  const OnTwoCpus confined;
  Progress progress;
  Heap heap = BusyOwner::open();
  BusyOwner owner(heap, progress);
  owner.await_steps(2 * kStepsBetweenFaults);
  pool().pause(NodeKind::kServer, 0);
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  pool().resume(NodeKind::kServer, 0);
  owner.flush();
  pool().wait_until_healthy();
  owner.await_steps(kStepsBetweenFaults);
  pool().kill(NodeKind::kServer, 1);
  owner.await_steps(2 * kStepsBetweenFaults);
  owner.stop();
  owner.flush();
  ASSERT_EQ(progress.flushed, progress.started);
  audit(progress);
}

TEST_F(BusyOwnerTest, ATakeoverStopsItAndKeepsWhatWasFlushed) {
  const OnTwoCpus confined;
  Progress progress;
  Heap heap = BusyOwner::open();
  BusyOwner owner(heap, progress);
  owner.await_steps(2 * kStepsBetweenFaults);
  owner.flush();
  Heap next = BusyOwner::open({.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_THROW(owner.await_steps(100 * kStepsBetweenFaults), Fenced);
  EXPECT_THROW(owner.stop(), Fenced);
  BusyOwner::audit(next, progress);
}

}  // namespace
}  // namespace farheap::testing
