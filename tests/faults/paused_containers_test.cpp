// With the pool paused, sequences, lists and caches answer from what the process holds, and every
// other call ends at the deadline.
#include <future>
#include <numeric>

#include "base/pause_point.hpp"
#include "containers/cache/cache_entry.hpp"
#include "containers/common/bytes_of.hpp"
#include "faults/fault_test.hpp"
#include "runtime/heap/core_heap.hpp"

namespace farheap::faults::paused_containers {
namespace {

using Numbers = Vector<std::uint64_t>;
using Texts = Cache<std::uint32_t, std::string>;

// A call that waits for the pool throws `Unavailable`, and so fails the test.
class PausedPool : public FaultTest {
 protected:
  void SetUp() override {
    start(2);
    open({.timeout = kShortDeadline});
  }
  void pause_the_pool() {
    stage().pause(kCoordinator);
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
  }
  /// Its barrier stays stuck in the containers, with their locks held, after the call has failed.
  void leave_a_flush_stuck() { EXPECT_THROW(heap().flush(), Unavailable); }
  Texts cache() { return heap().root<Texts>("cache", 64 * kMiB); }
  /// Keys 0 to 9 are saved and remote, and there is credit for a few puts of each.
  Texts reopened_cache() {
    for (std::uint32_t key = 0; key < 10; ++key) cache().put(key, "old");
    open({.timeout = kShortDeadline});
    const ObjectSpace space = heap().root_space("cache", Texts::type_tag());
    runtime::CoreSpace& objects = runtime::core_of(space);
    for (std::uint32_t key = 0; key < 10; ++key) {
      const std::uint64_t hash = objects.hash(containers::EntryKey(containers::bytes_of(key)));
      objects.heap().charge(objects, hash, kKiB);
      objects.heap().refund(hash, kKiB);
    }
    return cache();
  }
};

TEST_F(PausedPool, ASequencesTailIsReadAndWrittenThoughItsChunkIsRemote) {
  auto numbers = heap().root<Numbers>("numbers");
  numbers.push_back(0);
  numbers.evict(0);
  for (std::uint64_t value = 1; value <= 100; ++value) numbers.push_back(value);
  pause_the_pool();
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(numbers.size(), 101U);
    EXPECT_FALSE(numbers.empty());
    EXPECT_TRUE(numbers.is_local(numbers.size() - 1));
    EXPECT_EQ(numbers.back().load(), 100U + round);
    numbers[50] = 7;
    numbers[50] += 43;
    numbers.update_chunks({100, 101}, [](std::span<std::uint64_t> last) { ++last[0]; });
    std::array<std::uint64_t, 99> run{};
    numbers.read(1, run);
    EXPECT_TRUE(std::ranges::equal(run, std::views::iota(1U, 100U)));
    numbers.write(1, run);
    EXPECT_THROW(numbers[1].update([&](std::uint64_t&) { heap().flush(); }), UsageError);
    EXPECT_THROW(numbers[1].update([&](std::uint64_t& value) { value = numbers[2]; }), UsageError);
    if (round == 0) leave_a_flush_stuck();
  }
  stage().heal();
  insist([&] { heap().flush(); });
  open();
  numbers = heap().root<Numbers>("numbers");
  EXPECT_EQ(std::accumulate(numbers.cbegin(), numbers.cend(), 0UL), 5050U + 2);
}

TEST_F(PausedPool, CallersInLineForASequenceEndAtTheDeadline) {
  auto words = heap().root<Queue<std::string>>("words");
  words.push_back("remote");
  words.evict(0);
  pause_the_pool();
  const auto start = std::chrono::steady_clock::now();
  std::vector<std::future<void>> pops;
  pops.reserve(8);
  for (int i = 0; i < 8; ++i) {
    pops.push_back(std::async(std::launch::async, [&] { words.pop_front(); }));
  }
  for (auto& pop : pops) EXPECT_THROW(pop.get(), Unavailable);
  EXPECT_LT(std::chrono::steady_clock::now() - start, 4 * kShortDeadline);
  stage().heal();
}

TEST_F(PausedPool, ALocalElementIsPoppedBesideAPopThatMisses) {
  auto words = heap().root<Queue<std::string>>("words");
  for (const char* word : {"remote", "local"}) words.push_back(word);
  words.evict(0);
  pause_the_pool();
  TaskGroup tasks;
  tasks.spawn([&] { EXPECT_THROW(words.pop_front(), Unavailable); });
  EXPECT_EQ(words.pop_back(), "local");
  EXPECT_EQ(tasks.running(), 1U);
  tasks.wait();
  stage().heal();
}

TEST_F(PausedPool, AGroupOfManyObjectsKeepsNoReaderWaitingThroughItsMiss) {
  constexpr int kCounts = 100;
  open({.timeout = 1h});  // So a read that waited for the pool would hang the test.
  auto counts = heap().root<HashMap<int, int>>("counts");
  for (int key = 0; key < kCounts; ++key) counts.put(key, 0);
  counts.ref(kCounts - 1).evict();
  pause_the_pool();
  TaskGroup tasks;
  tasks.spawn([&] {
    heap().atomically([&](Group& group) {
      for (int key = 0; key < kCounts; ++key)
        group.update(counts, key, [](int& count) { ++count; });
    });
  });
  EXPECT_EQ(counts.get(0), 0);
  counts.put(1, 10);
  stage().heal();
  tasks.wait();
  EXPECT_EQ(counts.get(0), 1);
  EXPECT_EQ(counts.get(1), 11);
}

TEST_F(PausedPool, AListsLocalEndIsPoppedBesideCallsThatMissAtTheOther) {
  auto list = heap().root<List<int>>("list");
  const auto first = list.push_back(0);
  const auto second = list.push_back(1);
  for (int i = 2; i < 5; ++i) list.push_back(i);
  list.evict(first);
  pause_the_pool();
  TaskGroup tasks;
  tasks.spawn([&] { EXPECT_THROW(list.pop_front(), Unavailable); });
  tasks.spawn([&] { EXPECT_THROW(list.erase(second), Unavailable); });
  tasks.spawn([&] { EXPECT_THROW(list.push_front(-1), Unavailable); });
  EXPECT_EQ(list.pop_back(), 4);
  EXPECT_EQ(tasks.running(), 3U);
  tasks.wait();
  stage().heal();
}

TEST_F(PausedPool, ALocalElementIsPoppedBesideAPushThatWaitsForRoom) {
  auto words = heap().root<Queue<std::string>>("words");
  words.push_back("local");
  // The reservations leave no room for it, so only a pin keeps it local.
  constexpr std::uint64_t kFirstChunk = std::uint64_t{1} << 62;
  ReadPin element = words.space().read(containers::bytes_of(kFirstChunk));
  ASSERT_EQ(element.bytes(), "local");
  const std::size_t budget_bytes = words.space().local_budget_bytes();
  std::vector<std::shared_ptr<void>> taken(3);
  for (auto& quarter : taken) quarter = words.space().reserve_local(budget_bytes / 4);
  PauseGate no_room("room.needed");
  auto push =
      std::async(std::launch::async, [&] { words.push_back(std::string(budget_bytes / 4, 'x')); });
  no_room.wait_until_reached();
  TaskGroup tasks;
  tasks.spawn([&] { insist([&] { EXPECT_EQ(words.pop_front(), "local"); }); });
  EXPECT_EQ(tasks.running(), 0U);
  element.reset();
  taken.clear();
  no_room.release();
  tasks.wait();
  push.get();
}

TEST_F(PausedPool, AListsNodesAreReadBesideAnErasureThatWaits) {
  auto list = heap().root<List<int>>("list");
  const auto first = list.push_back(1);
  const auto second = list.push_back(2);
  list.evict(list.push_back(3));
  pause_the_pool();
  auto erasure = std::async(std::launch::async, [&] { list.erase(second); });
  while (erasure.wait_for(10ms) == std::future_status::timeout) {
    const auto start = std::chrono::steady_clock::now();
    ASSERT_EQ(*first + *second, 3);
    ASSERT_EQ(heap().root<List<int>>("list").size(), 3U);
    ASSERT_LT(std::chrono::steady_clock::now() - start, kShortDeadline / 2.0);
  }
  EXPECT_THROW(erasure.get(), Unavailable);
  stage().heal();
}

TEST_F(PausedPool, AListsElementIsReadBesideALargerValueThatWaitsForCredit) {
  auto list = heap().root<List<std::string>>("list");
  const auto element = list.push_back("old");
  pause_the_pool();
  auto write = std::async(std::launch::async, [&] { list[element] = std::string(3 * kMiB, 'x'); });
  while (write.wait_for(10ms) == std::future_status::timeout) {
    const auto start = std::chrono::steady_clock::now();
    ASSERT_TRUE(*element == "old");
    ASSERT_LT(std::chrono::steady_clock::now() - start, kShortDeadline / 2.0);
  }
  EXPECT_THROW(write.get(), Unavailable);
  stage().heal();
}

TEST_F(PausedPool, ACacheAnswersFromPutsOverRemoteKeys) {
  Texts texts = reopened_cache();
  EXPECT_EQ(texts.get(0), "old");
  pause_the_pool();
  EXPECT_EQ(texts.size(), 10U);
  texts.put(1, "first");
  texts.put(2, "brief", 0ms);
  for (const char* value : {"other", "again"}) {
    EXPECT_TRUE(texts.contains(1));
    for (int i = 0; i < 1000; ++i) texts.put(1, value);
    EXPECT_EQ(texts.get(1), value);
    EXPECT_EQ(texts.get_or_compute(1, [] { return "computed"; }), value);
    EXPECT_EQ(texts.get(2), std::nullopt);
    EXPECT_EQ(texts.get(0), "old");
    EXPECT_FALSE(texts.empty());
    if (value == std::string_view("other")) leave_a_flush_stuck();
  }
  stage().heal();
  insist([&] { heap().flush(); });
  open();
  EXPECT_EQ(cache().get(1), "again");
  EXPECT_EQ(cache().used_bytes(), 10 * (4 + kCacheEntryOverheadBytes + 3) + 2 + 2);
}

TEST_F(PausedPool, ACachesLocalEntriesChangeInPlaceWhileAllElseIsDirty) {
  Texts texts = reopened_cache();
  EXPECT_TRUE(texts.contains(0));
  const auto stay_resident =
      heap()
          .root_space("cache", Texts::type_tag())
          .read(containers::EntryKey(containers::bytes_of(std::uint32_t{0})));
  table().write(kKeys, 1);
  pause_the_pool();
  EXPECT_THROW(table().write(kManyKeys, 2), Error);
  EXPECT_EQ(texts.get(0), "old");
  texts.put(0, "new");
  EXPECT_EQ(texts.get(0), "new");
  EXPECT_EQ(texts.size(), 10U);
  stage().heal();
}

TEST_F(PausedPool, ANewCacheCountsItsEntries) {
  Texts texts = cache();
  texts.put(0, "first");
  heap().flush();
  pause_the_pool();
  EXPECT_FALSE(texts.empty());
  texts.put(0, "a");
  EXPECT_EQ(texts.size(), 1U);
  EXPECT_TRUE(texts.erase(0));
  EXPECT_TRUE(texts.empty());
  stage().heal();
}

TEST_F(PausedPool, CallersInLineForACachesPutsEndAtTheDeadline) {
  Texts texts = reopened_cache();
  pause_the_pool();
  texts.put(1, "new");
  const auto start = std::chrono::steady_clock::now();
  std::vector<std::future<void>> calls;
  calls.reserve(8);
  for (int i = 0; i < 8; ++i) {
    calls.push_back(std::async(std::launch::async, [&, i] {
      i % 2 == 0 ? heap().flush() : static_cast<void>(texts.size());
    }));
  }
  for (auto& call : calls) EXPECT_THROW(call.get(), Unavailable);
  EXPECT_LT(std::chrono::steady_clock::now() - start, 3 * kShortDeadline);
  stage().heal();
}

}  // namespace
}  // namespace farheap::faults::paused_containers
