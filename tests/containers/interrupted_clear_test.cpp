// A clear that visits each entry is whole, whatever stops it half way.
#include <gmock/gmock.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <stdexcept>
#include <string>
#include <thread>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/farheap.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::interrupted_clear {

struct Versioned {
  int version = 0;
  UniqueField<int> state;
};
constinit std::atomic<int> newest_known_version{1};

}  // namespace farheap::testing::interrupted_clear

template <>
struct farheap::Codec<farheap::testing::interrupted_clear::Versioned> {
  using Value = testing::interrupted_clear::Versioned;
  static constexpr bool kShowsPointers = true;
  static void encode(const Value& value, std::string& out) {
    FieldCodec<Value>::encode(value, out);
  }
  static Value decode(std::string_view bytes) {
    const Value value = FieldCodec<Value>::decode(bytes);
    if (value.version > testing::interrupted_clear::newest_known_version) {
      throw std::runtime_error("unknown version");
    }
    return value;
  }
};

namespace farheap::testing::interrupted_clear {
namespace {

constexpr int kEntries = 300;
constexpr int kLargeKey = -1;

auto owning_map(Heap& heap) { return heap.root<HashMap<int, Versioned>>("map"); }
auto owning_cache(Heap& heap) { return heap.root<Cache<int, Versioned>>("owning cache", kGiB); }
auto text_cache(Heap& heap) { return heap.root<Cache<int, std::string>>("text cache", kGiB); }

void fill(Heap& heap, auto container) {
  for (int key = 0; key < kEntries; ++key) {
    container.put(key, Versioned{key % 2, make_unique<int>(heap, key)});
  }
}

void expect_cleared(auto&& container) {
  for (int key = kLargeKey; key < kEntries; ++key) ASSERT_FALSE(container.contains(key)) << key;
  EXPECT_EQ(container.size(), 0);
}

void fill_with_one_large_entry(Heap& heap) {
  for (int key = 0; key < kEntries; ++key) {
    if (key == kEntries / 2) text_cache(heap).put(kLargeKey, std::string(10 * kMiB, 'x'));
    text_cache(heap).put(key, "stale");
  }
}

Heap open_large_heap() {
  return Heap::open("test", {.runtime = Runtime({.budget_bytes = 64 * kMiB})});
}

const VictimRole kLeavesNoSummary("cache-with-large-entry", [](Progress& progress, std::uint64_t) {
  Heap heap = open_large_heap();
  fill_with_one_large_entry(heap);
  heap.flush();
  text_cache(heap).erase(0);
  // That has marked the summary as stale.
  heap.root_space("text cache", Cache<int, std::string>::type_tag()).evict("m");
  progress.flushed = 1;
  sleep_for(std::chrono::hours(1));
});

const VictimRole kExitsInClear("exits-in-clear", [](Progress&, std::uint64_t is_cache) {
  static Heap heap = open_small_heap();
  static std::atomic<bool> has_begun = false;
  static const PauseAction midway(is_cache != 0 ? "cache.sweeping" : "owners.cleared_batch", [] {
    if (!has_begun.exchange(true)) sleep_for(std::chrono::hours(1));
  });
  TaskGroup tasks;
  tasks.spawn([&] { is_cache != 0 ? owning_cache(heap).clear() : owning_map(heap).clear(); });
  while (!has_begun) tasks.poll();
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

const VictimRole kExitsBesideGuard("exits-in-clear-beside-guard", [](Progress&, std::uint64_t) {
  static Heap heap = Heap::open("test", {.timeout = std::chrono::seconds(5)});
  static std::atomic<bool> has_begun = false;
  static std::atomic<bool> is_guarded = false;
  static const PauseAction midway("owners.cleared_batch", [] {
    if (!has_begun.exchange(true)) sleep_for(std::chrono::hours(1));
  });
  TaskGroup tasks;
  tasks.spawn([] { owning_map(heap).clear(); });
  while (!has_begun) tasks.poll();
  std::thread([] {
    const auto map = owning_map(heap);
    int key = 0;
    while (!map.contains(key)) ++key;
    const auto guard = map.find(key);
    is_guarded = true;
    std::this_thread::sleep_for(std::chrono::hours(1));
  }).detach();
  while (!is_guarded) tasks.poll();
  for (int number = 0; number < 2; ++number) heap.root<Vector<int>>("numbers").push_back(number);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

class InterruptedClear : public SmallHeapTest {
 protected:
  void TearDown() override {
    newest_known_version = 1;
    SmallHeapTest::TearDown();
  }
  void expect_leak_reported_once() {
    EXPECT_THAT([&] { heap().flush(); },
                ::testing::ThrowsMessage<Error>(::testing::HasSubstr("unknown version")));
    close_heap();
  }
  void clear_beside_large_entry() {
    text_cache(heap()).clear();
    expect_cleared(text_cache(heap()));
    EXPECT_EQ(text_cache(heap()).used_bytes(), 0);
    close_heap();
    expect_cleared(text_cache(heap()));
  }
};

const VictimRole kFreesAfterClear("frees-after-clear", [](Progress& progress, std::uint64_t ends) {
  Heap heap = open_small_heap();
  const Ptr<int> page = heap.root<Ptr<int>>("page").load();
  std::atomic<bool> has_failed = false;
  std::atomic<bool> may_go_on = false;
  const PauseAction outage("owners.cleared_batch", [&] {
    if (!has_failed.exchange(true)) throw Unavailable("injected");
  });
  const PauseAction held("owners.finishing_clear",
                         [&] { wait_until([&] { return may_go_on.load(); }); });
  owning_map(heap).clear();
  page.free();
  unwrap(page.space()).heap().save_all();  // As the runtime soon would by itself.
  may_go_on = ends != 0;
  if (may_go_on) heap.flush();
  progress.flushed = 1;
  sleep_for(std::chrono::hours(1));
});

TEST_F(InterruptedClear, AFreeIsSavedOnlyAfterAnEarlierClearThatWasPostponed) {
  const Ptr<int> page = heap().make<int>(7);
  heap().root<Ptr<int>>("page").store(page);
  for (const bool clear_ends : {false, true}) {
    fill(heap(), owning_map(heap()));
    close_heap();
    Victim(kFreesAfterClear, clear_ends ? 1 : 0).kill_when([](const Progress& now) {
      return now.flushed != 0;
    });
    heap();
    ASSERT_EQ(page.exists(), !clear_ends);
  }
}

TEST_F(InterruptedClear, OfAMapGoesOnPastACodecsError) {
  fill(heap(), owning_map(heap()));
  {
    const PauseAction midway("owners.cleared_batch", [] { newest_known_version = 0; });
    owning_map(heap()).clear();
    expect_leak_reported_once();
  }
  expect_cleared(owning_map(heap()));
}

TEST_F(InterruptedClear, OfACacheGoesOnPastACodecsError) {
  fill(heap(), owning_cache(heap()));
  newest_known_version = 0;
  owning_cache(heap()).clear();
  expect_leak_reported_once();
  expect_cleared(owning_cache(heap()));
}

TEST_F(InterruptedClear, OfACacheDropsAnEntryThatIsOverTheBudget) {
  Heap large = open_large_heap();
  fill_with_one_large_entry(large);
  large.close();
  clear_beside_large_entry();
}

TEST_F(InterruptedClear, OfACacheDropsSuchAnEntryWhileItCountsAfterACrash) {
  Victim(kLeavesNoSummary, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  clear_beside_large_entry();
}

TEST_F(InterruptedClear, OfACacheIsNotHeldUpByAPutThatReplacesSuchAnEntry) {
  Heap large = open_large_heap();
  fill_with_one_large_entry(large);
  large.close();
  // A put waits for its lookup only once its shard has credit at hand.
  for (int key = kEntries; key < 10 * kEntries; ++key) text_cache(heap()).put(key, "new");
  try {
    text_cache(heap()).put(kLargeKey, "small");
    EXPECT_EQ(text_cache(heap()).size(), (10 * kEntries) + 1);
    EXPECT_EQ(text_cache(heap()).get(kLargeKey), "small");
  } catch (const BudgetExceeded&) {  // It was not accepted, so the old value must be there.
    EXPECT_THROW(text_cache(heap()).get(kLargeKey), BudgetExceeded);
  }
  clear_beside_large_entry();
}

using OversizeCacheEntry = InterruptedClear;

TEST_F(OversizeCacheEntry, IsDroppedInItsTurnAndFailsNoFlush) {
  static constexpr std::uint64_t kCapacity = (10 * kMiB) + (100 * kKiB);
  const auto tight = [](Heap& open) {
    return open.root<Cache<int, std::string>>("tight", kCapacity);
  };
  Heap large = open_large_heap();
  tight(large).put(kLargeKey, std::string(10 * kMiB, 'x'));
  large.close();
  tight(heap()).erase_expired();
  EXPECT_EQ(tight(heap()).size(), 1);
  for (int key = 0; key < kEntries; ++key) tight(heap()).put(key, std::string(kKiB, 'v'));
  heap().flush();
  EXPECT_EQ(tight(heap()).size(), kEntries);
  EXPECT_FALSE(tight(heap()).contains(kLargeKey));
}

TEST_F(OversizeCacheEntry, IsDroppedByTheCountAfterACrashAndFailsNoFlush) {
  Victim(kLeavesNoSummary, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  for (int key = 0; key < 10 * kEntries; ++key) text_cache(heap()).put(key, "new");
  heap().flush();
  EXPECT_EQ(text_cache(heap()).size(), 10 * kEntries);
}

TEST_F(OversizeCacheEntry, OutlastsACountThatNoStoreNeeds) {
  Victim(kLeavesNoSummary, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  EXPECT_THROW(static_cast<void>(text_cache(heap()).size()), BudgetExceeded);
  close_heap();
  Heap large = open_large_heap();
  EXPECT_TRUE(text_cache(large).contains(kLargeKey));
}

// At some of these sizes the budget can read the entry, but not write it.
TEST_F(OversizeCacheEntry, IsClearedOrReplacedAtAnySize) {
  for (std::size_t kib = 5700; kib <= 6300; kib += 300) {
    for (const bool clears : {true, false}) {
      Heap large = open_large_heap();
      text_cache(large).put(kLargeKey, std::string(kib * kKiB, 'x'));
      large.close();
      if (clears) text_cache(heap()).clear();
      try {
        if (!clears) text_cache(heap()).put(kLargeKey, "small");
      } catch (const BudgetExceeded&) {  // With no credit at hand, it was not accepted.
        close_heap();
        continue;
      }
      EXPECT_EQ(text_cache(heap()).size(), clears ? 0 : 1);
      EXPECT_LT(text_cache(heap()).used_bytes(), kKiB);
      close_heap();
      EXPECT_EQ(text_cache(heap()).get(kLargeKey).value_or("none"), clears ? "none" : "small");
      close_heap();
    }
  }
}

TEST_F(InterruptedClear, OfACacheGoesOnOnceGuardsLeaveRoom) {
  for (int key = 0; key < kEntries; ++key) text_cache(heap()).put(key, "stale");
  close_heap();
  auto cache = text_cache(heap());
  static std::atomic<int> misses;  // The background may be in the action as it ends.
  misses = 0;
  {
    const PauseAction pinned("object.missed", [] {
      if (++misses <= 2) throw BudgetExceeded("guards pin the whole budget");
    });
    cache.clear();
    EXPECT_EQ(cache.size(), 0);
  }
  EXPECT_GT(misses, 0);
  close_heap();
  expect_cleared(text_cache(heap()));
}

TEST_F(InterruptedClear, OfAMapIsFinishedAtTheExit) {
  fill(heap(), owning_map(heap()));
  close_heap();
  EXPECT_EQ(Victim(kExitsInClear, 0).wait(), 0);
  expect_cleared(owning_map(heap()));
}

TEST_F(InterruptedClear, ThatAGuardHoldsUpFailsTheExitButLosesNoOtherWrite) {
  fill(heap(), owning_map(heap()));
  close_heap();
  EXPECT_EQ(Victim(kExitsBesideGuard, 0).wait(), 74);
  EXPECT_EQ(heap().root<Vector<int>>("numbers").size(), 2);
}

TEST_F(InterruptedClear, OfACacheIsFinishedAtTheExit) {
  fill(heap(), owning_cache(heap()));
  close_heap();
  EXPECT_EQ(Victim(kExitsInClear, 1).wait(), 0);
  expect_cleared(owning_cache(heap()));
}

}  // namespace
}  // namespace farheap::testing::interrupted_clear
