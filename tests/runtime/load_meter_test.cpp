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

class LoadMeterTest : public ::testing::Test {
 protected:
  bool gathers_with(int busy_percent, std::size_t misses_per_ms, std::size_t batch = 1) {
    for (int ms = 0; ms < 100; ++ms) {
      for (std::size_t miss = 0; miss < misses_per_ms; ++miss) {
        if (miss % batch == 0) meter_.note_work();
        meter_.note_misses(1);
      }
      for (int percent = 0; percent < 100; ++percent) {
        meter_.note(percent < busy_percent ? LoadMeter::Spent::kBusy : LoadMeter::Spent::kIdle);
        meter_.start_round(now_ += 10us);
      }
    }
    return meter_.pace().gather_time != Duration::zero();
  }

 private:
  LoadMeter meter_;
  Instant now_ = Clock::now();
};

TEST_F(LoadMeterTest, FewMissesGatherOnlyOnceTheirThreadIsNearlyFull) {
  EXPECT_TRUE(gathers_with(55, 120));
  EXPECT_FALSE(gathers_with(55, 50));
  EXPECT_TRUE(gathers_with(95, 50));
  EXPECT_FALSE(gathers_with(10, 120));
}

TEST_F(LoadMeterTest, FewMissesThatComeInBatchesGatherAsManyDo) {
  EXPECT_TRUE(gathers_with(55, 51, 3));
  EXPECT_FALSE(gathers_with(10, 51, 3));
  EXPECT_FALSE(gathers_with(55, 51, 1));
}

}  // namespace
}  // namespace farheap::runtime
