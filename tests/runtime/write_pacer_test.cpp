#include "runtime/memory/write_pacer.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

TEST(WritePacer, SpendsTheFreeRoomNoFasterThanOverItsHorizon) {
  WritePacer pacer;
  pacer.turn(true);
  const Instant start = Clock::now();
  for (std::size_t spent = 0; spent < 10 * kMiB; spent += 300) {
    WritePacer::spend(300);
    while (!pacer.try_settle(kMiB)) std::this_thread::yield();
  }
  EXPECT_GE(Clock::now() - start, 39ms);
}

TEST(WritePacer, HoldsBackOnlyTheThreadInDebtAndOnlyWhileOn) {
  WritePacer pacer;
  pacer.turn(true);
  WritePacer::spend(kMiB);
  EXPECT_TRUE(WritePacer::is_in_debt());
  std::jthread([&] {
    EXPECT_FALSE(WritePacer::is_in_debt());
    EXPECT_TRUE(pacer.try_settle(0));
  }).join();
  pacer.turn(false);
  EXPECT_TRUE(pacer.try_settle(0));
  EXPECT_FALSE(WritePacer::is_in_debt());
}

}  // namespace
}  // namespace farheap::runtime
