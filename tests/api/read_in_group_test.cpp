// A plain read in a group's body takes part in the group, or throws.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::read_in_group {
namespace {

using ReadInGroupTest = SmallHeapTest;

/// A plain read that has fetched the key finds it gone again, and so lets go of the group's
/// objects.
struct SlowPlainMiss : PauseAction {
  SlowPlainMiss(HashMap<int, int>& map, int key)
      : PauseAction("group.plain_read_waited",
                    [&map, key] { on_new_thread([&] { map.get(key), map.ref(key).evict(); }); }) {}
};

TEST_F(ReadInGroupTest, SeesTheGroupsOwnWrites) {
  auto hashed = heap().root<HashMap<int, int>>("hashed");
  auto ordered = heap().root<OrderedMap<int, int>>("ordered");
  const auto freed = heap().make<int>(1);
  hashed.put(1, 1), hashed.put(2, 2), ordered.put(1, 1);
  heap().atomically([&](Group& group) {
    group.put(hashed, 1, 10), group.erase(hashed, 2), group.put(ordered, 1, 20), group.free(freed);
    const auto made = group.make<int>(30);
    EXPECT_EQ(hashed.get(1), 10);
    EXPECT_EQ(hashed.ref(1).load(), 10);
    EXPECT_EQ(read_part(hashed, 1, 0, 1), "\x0A");
    EXPECT_FALSE(hashed.contains(2));
    EXPECT_EQ(ordered.get(1), 20);
    EXPECT_FALSE(freed.exists());
    EXPECT_EQ(made.load(), 30);
    const auto before = hashed.find(1);
    group.put(hashed, 1, 11);
    EXPECT_EQ(*before, 10);
  });
  EXPECT_EQ(hashed.get(1), 11);
}

TEST_F(ReadInGroupTest, StartsTheBodyAgainIfWhatItSawChanges) {
  auto map = heap().root<HashMap<int, int>>("map");
  map.put(1, 1), map.put(2, 0);
  map.ref(2).evict();
  PauseGate missed("group.released");
  std::jthread copier(
      [&] { heap().atomically([&](Group& group) { group.put(map, 2, map.get(1).value_or(0)); }); });
  missed.wait_until_reached();
  map.put(1, 7);
  missed.release();
  copier.join();
  EXPECT_EQ(map.get(2), 7);
}

TEST_F(ReadInGroupTest, ThrowsNothingThroughItsReaderToStartAgain) {
  auto map = heap().root<HashMap<int, int>>("map");
  map.put(1, 1), map.put(2, 10);
  map.ref(2).evict();
  const auto sum = [&]() noexcept { return map.get(1).value_or(0) + map.get(2).value_or(0); };
  const SlowPlainMiss slow(map, 2);
  PauseGate missed("group.released");
  std::jthread reader([&] {
    EXPECT_EQ(heap().atomically([&](Group& group) { return group.get(map, 1) ? sum() : 0; }), 17);
  });
  missed.wait_until_reached();
  map.put(1, 7);
  missed.release();
}

template <class Map>
void expect_no_mix(Heap& heap, const char* name, int keys_read_first) {
  auto map = heap.root<Map>(name);
  auto others = heap.root<HashMap<int, int>>("others");
  map.put(1, 100), others.put(-1, 0);
  others.ref(-1).evict();
  bool has_moved = false;
  const auto move_once = [&] {
    if (std::exchange(has_moved, true)) return;
    on_new_thread([&] {
      heap.atomically([&](Group& group) { group.put(map, 1, 0), group.put(others, -1, 100); });
    });
  };
  heap.atomically([&](Group&) {
    for (int key = 0; key < keys_read_first; ++key) EXPECT_FALSE(others.contains(key));
    const int first = map.get(1).value_or(0);
    const SlowPlainMiss slow(others, -1);
    const PauseAction let_go("group.released", move_once);
    [&]() noexcept {
      EXPECT_EQ(first + others.get(-1).value_or(0), 100) << name;
      EXPECT_EQ(map.get(1), first) << name;
    }();
  });
  EXPECT_TRUE(has_moved);
}

TEST_F(ReadInGroupTest, NeverSeesHalfOfAnotherGroup) {
  expect_no_mix<HashMap<int, int>>(heap(), "hashed", 0);
  expect_no_mix<OrderedMap<int, int>>(heap(), "ordered", 0);
  expect_no_mix<HashMap<int, int>>(heap(), "unpinned", 50);
}

class OvertakenBodyTest : public SmallHeapTest {
 protected:
  using Files = HashMap<int, std::string>;
  static constexpr std::size_t kFileBytes = 50'000;

  auto map() { return heap().root<HashMap<int, int>>("map"); }
  auto tree() { return heap().root<OrderedMap<int, int>>("tree"); }
  auto files() { return heap().root<Files>("files"); }

  /// The sums of three values, each 1, that the runs of a body saw. The first run waits for
  /// `change` between its reads.
  template <bool kIsNoexcept>
  std::vector<int> sums_beside(const auto& change) {
    auto hashed = map();
    auto ordered = tree();
    hashed.put(1, 1), hashed.put(2, 1), ordered.put(5000, 1);
    hashed.ref(2).evict();
    std::vector<int> sums;
    bool has_changed = false;
    heap().atomically([&](Group&) noexcept(kIsNoexcept) {
      const int first = hashed.get(1).value_or(0);
      std::optional<SlowPlainMiss> slow(std::in_place, hashed, 2);
      const PauseAction let_go("group.released", [&] {
        if (!std::exchange(has_changed, true)) on_new_thread(change);
      });
      const int second = hashed.get(2).value_or(0);
      slow.reset();
      sums.push_back(first + second + ordered.get(5000).value_or(0));
    });
    return sums;
  }
  void make_files(int count) {
    for (int key = 0; key < count; ++key) files().put(key, pattern(key, kFileBytes));
    for (int key = 0; key < 500; ++key) map().put(1000 + key, 0);
  }
  /// Sets all three to 10, and changes that many files on the way.
  auto write_each_after_files(int count) {
    return [this, count] {
      for (const int key : {1, 2}) map().update(key, [](int& value) { value = 10; });
      for (int key = 0; key < count; ++key) files().update(key, [](auto& text) { ++text[0]; });
      // These take up the room that no file fits in.
      for (int key = 0; key < 500; ++key) map().update(1000 + key, [](int& value) { ++value; });
      tree().put(5000, 10);
    };
  }
};

TEST_F(OvertakenBodyTest, ReadsOldValuesAndThrowsNothing) {
  const auto write_each = [&] {
    for (const int key : {1, 2}) map().update(key, [](int& value) { value = 10; });
    for (int key = 0; key <= 5000; ++key) tree().put(key, 10);
  };
  EXPECT_EQ(sums_beside<true>(write_each), (std::vector{3, 30}));
}

TEST_F(OvertakenBodyTest, KeepsOldValuesWithinTheBudgetToo) {
  constexpr int kFiles = 100;  // Over 4 MiB.
  make_files(kFiles);
  EXPECT_EQ(sums_beside<true>(write_each_after_files(kFiles)), (std::vector{3, 30}));
}

TEST_F(OvertakenBodyTest, KeepsOldValuesWhenAnotherMapIsCleared) {
  make_files(1);
  files().ref(0).evict();
  const auto clear_first = [&] { files().clear(), write_each_after_files(0)(); };
  EXPECT_EQ(sums_beside<false>(clear_first), (std::vector{3, 30}));
}

TEST_F(OvertakenBodyTest, ReadsAGroupThatWasStillMakingItsChanges) {
  auto hashed = map();
  const auto large = heap().make<std::string>(pattern(0, kSmallBudgetBytes / 12));
  for (const int key : {1, 2, 3}) hashed.put(key, 0);
  heap().flush();
  std::vector<int> sums;
  bool has_changed = false;
  heap().atomically([&](Group&) {
    EXPECT_TRUE(large.exists());  // So that the other reads hold nothing.
    const int first = hashed.get(1).value_or(0);
    if (!std::exchange(has_changed, true)) {
      const PauseAction overtake("group.applied_one",
                                 [&] { on_new_thread([&] { hashed.put(1, 10); }); });
      on_new_thread([&] {
        heap().atomically([&](Group& group) { group.put(hashed, 2, 1), group.put(hashed, 3, 1); });
      });
    }
    sums.push_back(first + hashed.get(2).value_or(0) + hashed.get(3).value_or(0));
  });
  EXPECT_EQ(sums, (std::vector{2, 12}));
}

TEST_F(OvertakenBodyTest, StartsAgainWhereAnOldValueFoundNoRoom) {
  constexpr int kFiles = 200;
  make_files(kFiles);
  EXPECT_EQ(sums_beside<false>(write_each_after_files(kFiles)), std::vector{30});
}

TEST_F(OvertakenBodyTest, StartsAgainWhereAWriterHadNoOldValue) {
  const auto overwrite = [&] { map().put(1, 10), map().put(2, 10); };
  const std::vector<int> sums = sums_beside<false>(overwrite);
  ASSERT_FALSE(sums.empty());
  for (const int sum : sums) EXPECT_TRUE(sum == 3 || sum == 21) << sum;
  EXPECT_EQ(sums.back(), 21);
  EXPECT_EQ(sums_beside<false>([&] { map().clear(), tree().clear(); }), std::vector{0});
}

// It passes while the bug shows: journal/bugs/plain-read-in-a-group-aborts-noexcept.md.
TEST_F(OvertakenBodyTest, KnownBugAPlainReadWithNoOldValueThrowsThroughItsReader) {
  auto hashed = map();
  hashed.put(1, 1);
  int runs = 0;
  heap().atomically([&](Group&) {
    EXPECT_EQ(hashed.contains(1), ++runs == 1);
    if (runs != 1) return;
    on_new_thread([&] { hashed.clear(); });
    EXPECT_ANY_THROW(hashed.get(2));  // That would end a `noexcept` reader's process.
  });
  EXPECT_EQ(runs, 2);
}

TEST_F(OvertakenBodyTest, ReadsNothingOnceItHasSwallowedTheException) {
  auto hashed = map();
  hashed.put(1, 1), hashed.put(2, 1);
  std::vector<int> sums;
  bool has_changed = false;
  heap().atomically([&](Group& group) {
    const absl::Cleanup read_in_destructor = [&] { EXPECT_FALSE(hashed.contains(3)); };
    const int first = hashed.get(1).value_or(0);
    if (!std::exchange(has_changed, true)) {
      on_new_thread([&] { hashed.clear(), hashed.put(2, 10); });
      EXPECT_ANY_THROW(group.get(hashed, 4));
    }
    sums.push_back(first + hashed.get(2).value_or(0));
  });
  EXPECT_EQ(sums, std::vector{10});
}

// Otherwise it could go on to read what came after that group, or a part of it.
TEST_F(ReadInGroupTest, AnUnpinnedReadIsOutdatedOnceAnotherGroupBeginsItsChanges) {
  auto map = heap().root<HashMap<int, int>>("map");
  const auto large = heap().make<std::string>(pattern(0, kSmallBudgetBytes / 12));
  for (const int key : {1, 2, 3}) map.put(key, 0);
  heap().flush();
  PauseGate midway("group.applied_one");
  std::jthread writer;
  const int sum = heap().atomically([&](Group&) {
    if (writer.joinable()) midway.release();
    EXPECT_TRUE(large.exists());
    const int changed_last = map.get(2).value_or(0);
    if (!writer.joinable()) {
      writer = std::jthread([&] {
        heap().atomically([&](Group& group) { group.put(map, 1, 1), group.put(map, 2, 1); });
      });
      midway.wait_until_reached();
      on_new_thread([&] { map.put(3, 1); });
    }
    return changed_last + map.get(3).value_or(0);
  });
  midway.release();
  EXPECT_EQ(sum, 2);
}

TEST_F(ReadInGroupTest, SharesItsObjectWithOtherReaders) {
  auto map = heap().root<HashMap<int, int>>("map");
  map.put(1, 5);
  const auto guard = map.find(1);
  on_new_thread([&] {
    heap().atomically([&](Group& group) {
      const auto sum = [&] { return map.get(1).value_or(0) + map.get(2).value_or(0); };
      group.put(map, 3, sum());
      on_new_thread([&] { EXPECT_EQ(sum(), 5); });
    });
  });
  EXPECT_EQ(map.get(3), 5);
}

TEST_F(ReadInGroupTest, LosesNoIncrement) {
  auto map = heap().root<HashMap<int, int>>("map");
  on_threads(4, [&](unsigned thread) {
    const int own = static_cast<int>(thread % 2);
    for (int i = 0; i < 500; ++i) {
      heap().atomically([&](Group& group) {
        for (int key = 2; i % 10 == 0 && key < 50; ++key) EXPECT_FALSE(map.contains(key));
        group.put(map, own, std::max(map.get(own).value_or(0), map.get(1 - own).value_or(0)) + 1);
      });
    }
  });
  EXPECT_EQ(std::max(map.get(0).value_or(0), map.get(1).value_or(0)), 2000);
}

TEST_F(ReadInGroupTest, MayReadMoreThanTheBudget) {
  constexpr int kFiles = 100;
  auto files = heap().root<HashMap<int, std::string>>("files");
  for (int key = 0; key < kFiles; ++key) files.put(key, pattern(key, 100'000));
  bool is_first_run = true;
  heap().atomically([&](Group& group) {
    int count = 0;
    for (int key = 0; key < kFiles; ++key) count += files.contains(key) ? 1 : 0;
    group.put(files, -1, std::to_string(count));
    if (std::exchange(is_first_run, false)) on_new_thread([&] { files.erase(kFiles - 1); });
  });
  EXPECT_EQ(files.get(-1), std::to_string(kFiles - 1));
}

TEST_F(ReadInGroupTest, FinishesEarlierWritesOfWhatNoGroupWrites) {
  heap().root<Cache<int, int>>("cache", 1 << 20).put(0, 0);
  close_heap();
  auto cache = heap().root<Cache<int, int>>("cache", 1 << 20);
  auto numbers = heap().root<Vector<int>>("numbers");
  for (int i = 1; i <= 100; ++i) cache.put(i, i), numbers.push_back(1);
  heap().atomically([&](Group&) {
    EXPECT_EQ(cache.size(), 101);
    EXPECT_EQ(std::get<std::int64_t>(view_of(numbers, field<int>("n")).aggregate(col("n").sum())),
              100);
  });
}

const VictimRole kExitsBesideABody("exits_beside_a_body", [](Progress&, std::uint64_t) {
  Heap heap = open_small_heap();
  auto read = heap.root<OrderedMap<int, int>>("read");
  auto written = heap.root<OrderedMap<int, int>>("written");
  read.put(1, 1), written.put(1, 1);
  heap.flush();
  read.put(1, 7), written.put(1, 7);
  std::atomic<bool> is_stuck = false;
  std::thread([&] {
    heap.atomically([&](Group& group) {
      group.put(written, 1, read.get(2).value_or(0));
      is_stuck = true;
      wait_until([] { return false; });
    });
  }).detach();
  wait_until([&] { return is_stuck.load(); });
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(ReadInGroupTest, AnExitSavesWhatAStuckBodyHolds) {
  EXPECT_EQ(Victim(kExitsBesideABody, 0).wait(), 0);
  for (const char* name : {"read", "written"})
    EXPECT_EQ((heap().root<OrderedMap<int, int>>(name).get(1)), 7) << name;
}

TEST_F(ReadInGroupTest, AGuardMayOutlastTheBody) {
  auto map = heap().root<HashMap<int, int>>("map");
  const auto guard = heap().atomically([&](Group& group) {
    group.put(map, 1, 5);
    return map.find(1);
  });
  for (int key = 2; key < 1000; ++key) map.put(key, key);
  ASSERT_TRUE(guard);
  EXPECT_EQ(*guard, 5);
}

TEST_F(ReadInGroupTest, AReadOfAWholeMapIsRefused) {
  const auto hashed = heap().root<HashMap<int, int>>("hashed");
  const auto ordered = heap().root<OrderedMap<int, int>>("ordered");
  const FrameView rows = view_of(hashed, field<int>("n"));
  Heap other = open_small_heap("other");
  const auto elsewhere = other.root<OrderedMap<int, int>>("ordered");
  heap().atomically([&](Group&) {
    EXPECT_THROW(hashed.size(), UsageError);
    EXPECT_THROW((void)hashed.empty(), UsageError);
    EXPECT_THROW(hashed.begin(), UsageError);
    EXPECT_THROW(rows.aggregate(col("n").sum()), UsageError);
    EXPECT_THROW(rows.size(), UsageError);
    EXPECT_THROW(call_agent(hashed.space(), {"any", ""}, [](std::string_view) {}), UsageError);
    EXPECT_THROW(ordered.size(), UsageError);
    EXPECT_THROW(ordered.lower_bound(1), UsageError);
    EXPECT_EQ(elsewhere.size(), 0);
    EXPECT_EQ(elsewhere.get(1), std::nullopt);
  });
}

TEST_F(ReadInGroupTest, AnOrderedIteratorFindsOneKeyButDoesNotStep) {
  auto map = heap().root<OrderedMap<int, int>>("map");
  map.put(1, 1), map.put(3, 3);
  auto earlier = map.begin();
  auto found = heap().atomically([&](Group& group) {
    group.put(map, 1, 10);
    EXPECT_TRUE(map.find(2) == map.end());
    EXPECT_THROW(++earlier, UsageError);
    return map.find(1);
  });
  EXPECT_EQ(found->second, 10);
  EXPECT_EQ((++found)->first, 3);
}

TEST_F(ReadInGroupTest, AnAbsentKeyIsNotAnEmptyOptional) {
  const auto map = heap().root<HashMap<int, std::optional<int>>>("map");
  EXPECT_FALSE(heap().atomically([&](Group& group) { return group.get(map, 1).has_value(); }));
}

}  // namespace
}  // namespace farheap::testing::read_in_group
