// A miss that times out says that guards pin the budget only if they have done so for long.
#include <gtest/gtest.h>

#include <chrono>

#include "pipeline/room_hog.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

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

}  // namespace
}  // namespace farheap::testing
