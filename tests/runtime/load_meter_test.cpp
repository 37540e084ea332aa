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

TEST(LoadMeter, FewMissesGatherOnlyOnceTheirThreadIsNearlyFull) {
  LoadMeter meter;
  Instant now = Clock::now();
  const auto gathers_with = [&](int busy_percent, std::size_t misses_per_ms) {
    for (int ms = 0; ms < 100; ++ms) {
      meter.note_misses(misses_per_ms);
      for (int percent = 0; percent < 100; ++percent) {
        meter.note(percent < busy_percent ? LoadMeter::Spent::kBusy : LoadMeter::Spent::kIdle);
        meter.start_round(now += 10us);
      }
    }
    return meter.pace().gather_time != Duration::zero();
  };
  EXPECT_TRUE(gathers_with(55, 120));
  EXPECT_FALSE(gathers_with(55, 50));
  EXPECT_TRUE(gathers_with(95, 50));
  EXPECT_FALSE(gathers_with(10, 120));
}

}  // namespace
}  // namespace farheap::runtime
