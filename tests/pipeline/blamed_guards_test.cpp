// A miss that times out says that guards pin the budget only if they have done so for long.
#include <gtest/gtest.h>

#include <chrono>

#include "pipeline/room_hog.hpp"
#include "runtime/memory/crowd.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;
using BlamedGuardsTest = SmallHeapTest;

TEST_F(BlamedGuardsTest, ABriefWaitForRoomBlamesNone) {
  runtime::CoreSpace& space = runtime::core_of(heap().objects());
  runtime::Engine& engine = space.heap().engine();
  heap().flush();
  RoomHog hog;
  const runtime::Allocation wanted{runtime::Queue::kProbation, runtime::Urgency::kNormal,
                                   space.index(), "key", 1000};
  while (true) {
    hog.take_all(space, runtime::Urgency::kNormal);
    const Instant enough = Clock::now() + std::chrono::milliseconds(60);
    runtime::Entry* const entry =
        engine.allocate(wanted, std::chrono::seconds(30), [&] { return Clock::now() >= enough; });
    if (entry == nullptr) break;
    runtime::Store::discard(*entry);
  }
  EXPECT_NO_THROW(engine.throw_if_pinned());
}

TEST_F(BlamedGuardsTest, ACallThatLosesAllRoomToOthersMayTryAgain) {
  runtime::CoreSpace& space = runtime::core_of(heap().objects());
  runtime::Engine& engine = space.heap().engine();
  heap().flush();
  const auto wanted = [&](runtime::Urgency urgency) {
    return runtime::Allocation{runtime::Queue::kProbation, urgency, space.index(), "key", 1000};
  };
  const auto serve_a_read = [&] {
    runtime::Store::discard(
        *engine.allocate(wanted(runtime::Urgency::kLateReadMiss), 30s, [] { return false; }));
    return false;
  };
  RoomHog hog;
  const auto write_until_refused = [&] {
    while (true) {
      hog.take_all(space, runtime::Urgency::kNormal);
      runtime::Store::discard(
          *engine.allocate(wanted(runtime::Urgency::kNormal), 2s, serve_a_read));
    }
  };
  EXPECT_THROW(write_until_refused(), Unavailable);
  EXPECT_NO_THROW(engine.throw_if_pinned());
}

TEST(CrowdTest, IsBelievedOnlyWhileOthersGetRoomAndNotForEver) {
  runtime::Crowd crowd;
  Instant now{1h};
  const auto explains_after_a_second = [&](bool serves_write) {
    crowd.note_served(serves_write, now += 1s);
    return crowd.explains_wait(150ms, now);
  };
  EXPECT_FALSE(crowd.explains_wait(150ms, now));
  for (int retry = 0; retry < 6; ++retry) EXPECT_EQ(explains_after_a_second(false), retry < 3);
  EXPECT_TRUE(explains_after_a_second(true));
  EXPECT_FALSE(crowd.explains_wait(150ms, now + 150ms));
}

}  // namespace
}  // namespace farheap::testing
