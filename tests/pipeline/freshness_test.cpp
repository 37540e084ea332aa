// No answer brings back what a clear has removed, though the pool has yet to hear of it.
#include "runtime/interface/freshness.hpp"

#include <gtest/gtest.h>

#include <array>
#include <chrono>
#include <numeric>
#include <thread>
#include <vector>

#include "farheap/hash_map.hpp"
#include "pipeline/room_hog.hpp"
#include "runtime/heap/core_space.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using runtime::Provenance;

/// Later than every earlier reading of the clock, and earlier than every later one.
Instant distinct_moment() {
  const auto next_tick = [] {
    for (const Instant start = Clock::now(); Clock::now() == start;) std::this_thread::yield();
  };
  next_tick();
  const Instant moment = Clock::now();
  next_tick();
  return moment;
}

TEST(Freshness, ThePoolsAnswerCountsOnlyIfItHadEveryDropWhenItWasAsked) {
  runtime::DropGate drops;
  const auto from_pool = [&](Instant asked) {
    return runtime::is_fresh({asked, Provenance::Slot::kHeld}, drops);
  };
  const auto ruled_out = [&](Instant asked) {
    return runtime::is_fresh({asked, Provenance::Slot::kHeld, /*is_ruled_out=*/true}, drops);
  };
  const Instant before = distinct_moment();
  EXPECT_TRUE(from_pool(before));
  drops.pass(/*is_sent=*/true, [] {});
  const Instant while_unsaved = distinct_moment();
  EXPECT_FALSE(from_pool(before));
  EXPECT_FALSE(ruled_out(before));
  EXPECT_FALSE(from_pool(while_unsaved));
  EXPECT_TRUE(ruled_out(while_unsaved));
  drops.on_drop_saved();
  EXPECT_FALSE(from_pool(while_unsaved));
  EXPECT_TRUE(ruled_out(while_unsaved));
  EXPECT_TRUE(from_pool(distinct_moment()));
}

TEST(Freshness, AnEntryThatHasHadTheSlotSinceOutdatesAnAnswer) {
  struct Leaver {
    std::uint64_t hash;
    bool was_unread;
  };
  const runtime::DropGate drops;
  runtime::Departures::Recorder recorder;
  const auto departures = recorder.share();
  const Instant asked = distinct_moment();
  recorder.note(std::array{Leaver{1, false}});
  const auto is_fresh = [&](Provenance::Slot slot, std::uint64_t hash) {
    return runtime::is_fresh({asked, slot, false, departures.get(), hash}, drops);
  };
  EXPECT_FALSE(is_fresh(Provenance::Slot::kEmpty, 1));
  EXPECT_TRUE(is_fresh(Provenance::Slot::kEmpty, 2));
  EXPECT_FALSE(is_fresh(Provenance::Slot::kTaken, 2));
}

using UnsavedClearTest = SmallHeapTest;

TEST_F(UnsavedClearTest, AMissThatFindsNoRoomBringsNoClearedEntryBack) {
  using Map = HashMap<std::uint64_t, std::uint64_t>;
  std::vector<std::uint64_t> keys(256);
  std::iota(keys.begin(), keys.end(), 0);
  for (const char* name : {"first", "second"}) {
    Map map = heap().root<Map>(name);
    for (const std::uint64_t key : keys) map.put(key, key);
  }
  close_heap();
  Map first = heap().root<Map>("first");
  Map second = heap().root<Map>("second");
  heap().flush();

  pool().pause(cluster::NodeKind::kServer, 0);
  first.clear();
  second.clear();  // Its drop is not sent until the first one is saved.
  {
    RoomHog hog;
    for (const std::uint64_t key : keys) {
      hog.take_all(runtime::core_of(second.space()), runtime::Urgency::kReadMiss);
      second.prefetch(std::array{key});
    }
    // Longer than an answer is kept for want of room.
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  pool().resume(cluster::NodeKind::kServer, 0);
  for (const std::uint64_t key : keys) ASSERT_EQ(second.get(key), std::nullopt) << key;
}

}  // namespace
}  // namespace farheap::testing
