// A thread's share of upkeep, with a clock that the test supplies.
#include "runtime/heap/upkeep_share.hpp"

#include <gtest/gtest.h>

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

class UpkeepShareTest : public testing::Test {
 protected:
  /// Returns how long its upkeep took, in steps of 5 µs.
  Duration take_turn(Duration length, Pressure pressure, bool is_idle = false) {
    const Turn turn{.now = now += length, .is_idle = is_idle};
    for (bool more = share.begin(turn, role, pressure); more;) {
      more = share.goes_on(turn, role, pressure, now += 5us);
    }
    return now - turn.now;
  }
  double share_of_time(Duration turn, Pressure pressure) {
    for (int i = 0; i < 500; ++i) take_turn(turn, pressure);
    const Instant start = now;
    std::chrono::duration<double> spent{};
    for (int i = 0; i < 500; ++i) spent += take_turn(turn, pressure);
    return spent / (now - start);
  }

  UpkeepShare share;
  UpkeepShare::Role role = UpkeepShare::Role::kHelper;
  Instant now = Clock::now();
};

TEST_F(UpkeepShareTest, FollowsThePressureWhateverTheTurnsLength) {
  for (const Duration turn : {3us, 20us, 250us}) {
    EXPECT_NEAR(share_of_time(turn, kBusyThreadsHelp), 0.09, 0.03);
    EXPECT_NEAR(share_of_time(turn, 6), 0.5, 0.06);
  }
  role = UpkeepShare::Role::kKeeper;
  for (const Duration turn : {3us, 250us}) EXPECT_NEAR(share_of_time(turn, 1), 0.25, 0.02);
}

TEST_F(UpkeepShareTest, AHelperThatIsCatchingUpDoesNoneUnlessRoomIsShort) {
  share_of_time(20us, kBusyThreadsHelp);
  EXPECT_EQ(take_turn(80us, kBusyThreadsHelp), 0us);
  EXPECT_GT(take_turn(20us, kBusyThreadsHelp), 0us);
  EXPECT_GT(take_turn(80us, kRateComesFirst), 0us);
  role = UpkeepShare::Role::kKeeper;
  EXPECT_GT(take_turn(80us, 0), 0us);
}

TEST_F(UpkeepShareTest, NoTurnsUpkeepIsLong) {
  share_of_time(50ms, kFullPressure);
  EXPECT_EQ(take_turn(50ms, kFullPressure), 300us);
  EXPECT_EQ(take_turn(1us, kFullPressure, /*is_idle=*/true), 5us);
}

// A thread that polls several heaps gives each the time at which its round began.
TEST_F(UpkeepShareTest, AThreadThatLosesItsCoreBetweenTwoHeapsKeepsItsShare) {
  const Turn round{.now = now};
  ASSERT_TRUE(share.begin(round, role, kFullPressure));
  share.goes_on(round, role, kFullPressure, now += 20ms);
  share.begin(round, role, kFullPressure);
  EXPECT_NEAR(share_of_time(250us, 6), 0.5, 0.06);
}

}  // namespace
}  // namespace farheap::runtime
