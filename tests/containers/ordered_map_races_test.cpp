// An ordered map's size and clear, beside other calls, groups and crashes.
#include <unistd.h>

#include <atomic>
#include <future>
#include <utility>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/tree/node.hpp"
#include "farheap/ordered_map.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/groups/open_group.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::ordered_map_races {
namespace {

using Numbers = OrderedMap<std::uint64_t, std::uint64_t>;
constexpr std::uint64_t kKeys = 3000;

Numbers filled(Heap& heap, std::uint64_t step = 1) {
  auto map = heap.root<Numbers>("map");
  for (std::uint64_t key = 0; key < kKeys; ++key) map.put(key * step, key);
  return map;
}

std::uint64_t walked(const Numbers& map) {
  std::uint64_t entries = 0;
  for (auto at = map.begin(); at != map.end(); ++at) ++entries;
  return entries;
}

class OrderedMapRaceTest : public SmallHeapTest {
 protected:
  void crash(const VictimRole& role, std::uint64_t argument = 0) {
    close_heap();
    Victim(role, argument).kill_when([](const Progress& now) { return now.flushed != 0; });
  }
};

TEST_F(OrderedMapRaceTest, AnUpdateThatSplitsItsLeafRunsOnce) {
  for (const bool rival_is_group : {false, true}) {
    auto map = heap().root<Numbers>(rival_is_group ? "beside a group" : "beside an update");
    std::uint64_t key = 0;
    std::atomic<bool> is_splitting = false;
    std::atomic<bool> rival_has_tried = false;
    std::jthread rival;
    const auto add_ten = [](std::uint64_t& value) { value += 10; };
    const PauseAction waits("tree.key_is_kept", [&] { rival_has_tried = true; });
    const PauseAction splits("tree.must_split", [&] {
      if (is_splitting.exchange(true)) return;
      rival = std::jthread([&] {
        rival_is_group ? heap().atomically([&](Group& group) { group.update(map, key, add_ten); })
                       : map.update(key, add_ten);
        rival_has_tried = true;
      });
      wait_until([&] { return rival_has_tried.load(); });
    });
    for (int contested = 0; contested < 3; ++key) {
      int runs = 0;
      is_splitting = rival_has_tried = false;
      map.update(key, [&](std::uint64_t& value) { ++value, ++runs; });
      if (rival.joinable()) rival.join(), ++contested;
      ASSERT_EQ(runs, 1);
      ASSERT_EQ(map.get(key), is_splitting ? 11 : 1);
    }
  }
}

// These are a removal's steps, as a lookup that began before it meets them.
TEST_F(OrderedMapRaceTest, ALookupThatARemovalOvertakesReportsNoLoss) {
  Numbers map = filled(heap());
  for (ObjectScan scan = map.space().scan(/*keys_only=*/true); scan.next();) {
    if (scan.key() != containers::bytes_of(containers::kRootNode)) map.space().erase(scan.key());
  }
  const PauseAction removal("tree.descending_again",
                            [&] { runtime::core_of(map.space()).detach(); });
  EXPECT_THROW(map.get(1), UsageError);
}

TEST_F(OrderedMapRaceTest, ASplitThatARemovalOvertakesThrows) {
  Numbers map = filled(heap());
  bool is_removed = false;
  const PauseAction removal("tree.finding_parent", [&] {
    if (std::exchange(is_removed, true)) return;
    std::async(std::launch::async, [&] {
      runtime::core_of(map.space()).detach();
      map.space().erase(containers::bytes_of(containers::kRootNode));
    }).get();
  });
  const auto grow = [&] {
    for (std::uint64_t key = kKeys; !is_removed && key < 2 * kKeys; ++key) map.put(key, key);
  };
  EXPECT_THROW(grow(), UsageError);
  EXPECT_TRUE(is_removed);
}

TEST_F(OrderedMapRaceTest, AMergeThatARemovalOvertakesThrows) {
  Numbers map = filled(heap());
  const std::string root(map.space().read(containers::bytes_of(containers::kRootNode)).bytes());
  const detail::TreeShape shape{.key_bytes = 8, .value_bytes = 8};
  const containers::Node parent(root, shape);
  // The second leaf is full, so the first joins it only once it is empty.
  const std::uint64_t first_leaf_end = Stored<std::uint64_t>::load(parent.key(1));
  for (std::uint64_t key = 1; key < first_leaf_end; ++key) map.erase(key);
  bool is_removed = false;
  const PauseAction removal("tree.finding_parent", [&] {
    std::async(std::launch::async, [&] {
      runtime::core_of(map.space()).detach();
      map.space().erase(parent.value(1));
    }).get();
    is_removed = true;
  });
  EXPECT_THROW(heap().atomically([&](Group& group) { group.erase(map, 0); }), UsageError);
  EXPECT_TRUE(is_removed);
}

TEST_F(OrderedMapRaceTest, AClearLeavesNoOldKeyBesideSplits) {
  constexpr std::uint64_t kStep = 16;
  for (int round = 0; round < 20; ++round) {
    Numbers map = filled(heap(), kStep);
    {
      std::atomic<std::uint64_t> puts = 0;
      const std::jthread putter([&](const std::stop_token& stop) {
        for (Dice dice(round); !stop.stop_requested(); ++puts)
          map.put(dice.below(kKeys * kStep) | 1, 0);
      });
      while (puts == 0) std::this_thread::yield();
      map.clear();
    }
    for (const auto& [key, value] : map) ASSERT_EQ(key % 2, 1U);
    ASSERT_EQ(map.size(), walked(map));
  }
}

TEST_F(OrderedMapRaceTest, AWriteThatAClearOvertakesIsNeitherKeptNorCounted) {
  Numbers map = filled(heap());
  {
    PauseGate changed("tree.leaf_changed");
    const std::jthread eraser([&] { map.erase(5); });
    changed.wait_until_reached();
    map.clear();
    changed.release();
  }
  EXPECT_EQ(map.size(), 0U);
  map = filled(heap());
  map.erase(7);
  std::promise<void> holds;
  std::promise<void> cleared;
  {
    const std::jthread inserter([&] {
      map.update(7, [&](std::uint64_t&) {
        holds.set_value();
        cleared.get_future().wait();
      });
    });
    holds.get_future().wait();
    map.clear();
    map.put(1, 1);
    cleared.set_value();
  }
  EXPECT_EQ(map.size(), 1U);
  EXPECT_EQ(walked(map), 1U);
}

// The group goes on to split the leaf that it held.
TEST_F(OrderedMapRaceTest, AGroupThatAClearOvertakesStartsAgain) {
  constexpr std::uint64_t kAdded = 300;
  Numbers map = filled(heap(), kAdded);
  int runs = 0;
  heap().atomically([&](Group& group) {
    group.put(map, 0, 0);
    if (++runs == 1) {
      std::jthread([&] {
        map.clear();
        map.put(kAdded, 0);
      }).join();
    }
    for (std::uint64_t i = 1; i < kAdded; ++i) group.put(map, i, i);
  });
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(map.size(), kAdded + 1);
  EXPECT_EQ(walked(map), kAdded + 1);
}

// No later write shows the group that it has been overtaken.
TEST_F(OrderedMapRaceTest, AGroupThatAClearAloneOvertakesStartsAgain) {
  Numbers map = filled(heap(), 300);
  int runs = 0;
  heap().atomically([&](Group& group) {
    group.put(map, 0, 7);
    if (++runs == 1) std::jthread([&] { map.clear(); }).join();
  });
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(map.get(0), 7U);
  EXPECT_EQ(map.size(), 1U);
}

TEST_F(OrderedMapRaceTest, SizeSeesAllOfAGroupOrNone) {
  auto map = heap().root<Numbers>("map");
  map.put(0, 0);
  std::future<std::uint64_t> size;
  heap().atomically([&](Group& group) {
    group.erase(map, 0);
    // It runs between the two changes of the count, and gives a wrong answer time to come.
    unwrap(group).when_settled([&](bool committed) {
      if (!committed) return;
      size = std::async(std::launch::async, [&] { return map.size(); });
      size.wait_for(std::chrono::milliseconds(100));
    });
    group.put(map, 1, 1);
  });
  EXPECT_EQ(size.get(), 1U);
}

// The flush comes when the writer has ended its change, and has yet to make the leaf dirty.
const VictimRole kFlushedMidway("ordered-map-flushed-midway", [](Progress& progress,
                                                                 std::uint64_t in_group) {
  Heap heap = open_small_heap();
  Numbers map = filled(heap);
  heap.flush();
  const auto flush_and_stop = [&] {
    std::jthread([&] { heap.flush(); }).join();
    progress.flushed = 1;
    while (true) pause();
  };
  if (in_group == 0) {
    const PauseAction stop("tree.leaf_changed", flush_and_stop);
    map.erase(5);
  }
  heap.atomically([&](Group& group) {
    group.erase(map, 5);
    unwrap(group).when_settled(
        [stop = std::shared_ptr<void>(nullptr, [&](void*) { flush_and_stop(); })](bool) {});
  });
});

TEST_F(OrderedMapRaceTest, SizeIsExactAfterACrashThatFollowsAFlushBesideAWrite) {
  for (const std::uint64_t in_group : {0, 1}) {
    crash(kFlushedMidway, in_group);
    const auto map = heap().root<Numbers>("map");
    EXPECT_EQ(map.size(), walked(map)) << in_group;
  }
}

const VictimRole kClearer("ordered-map-clearer", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  Numbers map = filled(heap);
  heap.flush();
  const PauseAction stop("tree.root_erased", [&] {
    std::jthread([&] { runtime::core_of(map.space()).heap().save_queued(); }).join();
    progress.flushed = 1;
    while (true) pause();
  });
  map.clear();
});

// Within one batch, what is saved first goes out before the journal of its groups.
TEST_F(OrderedMapRaceTest, AClearGoesInALaterBatchThanTheGroupsBeforeIt) {
  Numbers map = filled(heap());
  const Ptr<int> other = heap().make<int>(0);
  runtime::CoreHeap& open = runtime::core_of(map.space()).heap();
  open.catalog().allow_format_4_records();
  heap().flush();
  PauseGate closes_no_batch("outbox.send");
  heap().make<int>(1);
  open.outbox().seal();
  closes_no_batch.wait_until_reached();
  heap().atomically([&](Group& group) { group.erase(map, 7), group.store(other, 7); });
  const runtime::Ticket of_group = open.outbox().open_ticket();
  const PauseAction check("tree.root_erased",
                          [&] { EXPECT_NE(open.outbox().open_ticket(), of_group); });
  map.clear();
  closes_no_batch.release();
}

TEST_F(OrderedMapRaceTest, EvictingAKeyAfterAClearWaitsUntilThatIsSaved) {
  Numbers map = filled(heap());
  heap().flush();
  PauseGate unsent("outbox.send");
  map.clear();
  auto evicted = std::async(std::launch::async, [&] { map.evict(1); });
  EXPECT_EQ(evicted.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  unsent.release();
}

const VictimRole kRefiller("ordered-map-refiller", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  Numbers map = filled(heap);
  map.clear();
  map.put(1, 1);
  map.evict(1);
  progress.flushed = 1;
  while (true) pause();
});

TEST_F(OrderedMapRaceTest, AClearThatACrashCutsShortIsFinished) {
  crash(kClearer);
  const auto map = heap().root<Numbers>("map");
  EXPECT_EQ(map.size(), 0U);
  EXPECT_EQ(walked(map), 0U);
  heap().flush();
  EXPECT_EQ(map.space().count(), 1U) << "only the summary should be left";
}

TEST_F(OrderedMapRaceTest, WhatFollowsAClearIsCountedAfterACrash) {
  crash(kRefiller);
  const auto map = heap().root<Numbers>("map");
  EXPECT_EQ(map.size(), 1U);
  EXPECT_EQ(map.get(1), 1U);
}

}  // namespace
}  // namespace farheap::testing::ordered_map_races
