// When the reads of a thread's tasks gather.
#include "runtime/tasks/load_meter.hpp"

#include <gtest/gtest.h>

#include <chrono>

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

TEST(LoadMeter, AnIdleThreadsReadsGatherOnlyWhileAServerIsBusy) {
  LoadMeter meter;
  Instant now = Clock::now();
  const auto gathers_after = [&](Duration idle) {
    meter.note(LoadMeter::Spent::kIdle);
    for (const Instant end = now + idle; now < end; now += 20us) meter.start_round(now);
    return meter.pace().gather_time != Duration::zero();
  };
  EXPECT_FALSE(gathers_after(5ms));
  meter.note_busy_server(now);
  EXPECT_TRUE(gathers_after(5ms));
  EXPECT_FALSE(gathers_after(1s));
}

}  // namespace
}  // namespace farheap::runtime
