// A map of lists: what its calls give, what they move, and what a crash or a full pool leaves.
#include "farheap/list_map.hpp"

#include <unistd.h>

#include <numeric>
#include <set>

#include "base/pause_point.hpp"
#include "containers/crash_test.hpp"
#include "containers/root_stats.hpp"

namespace farheap::testing::list_map {
namespace {

using Postings = ListMap<std::string, std::uint32_t>;
using Numbers = std::vector<std::uint32_t>;

Numbers first_numbers(std::size_t count) {
  Numbers numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

// All but the checkpoint's.
std::size_t count_objects(const Postings& lists) {
  std::size_t objects = 0;
  for (ObjectScan scan = lists.space().scan(true); scan.next();)
    objects += scan.key().size() > 1 ? 1 : 0;
  return objects;
}

class ListMapTest : public SmallHeapTest {
  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.capacity_bytes = 48U << 20}};
  }
};

TEST_F(ListMapTest, KeepsEachListInOrderAcrossAnOpening) {
  auto lists = heap().root<Postings>("lists");
  EXPECT_TRUE(lists.empty());
  const std::vector<std::string> keys{"", "a", "b"};
  for (const std::uint32_t number : first_numbers(1000)) lists.push_back_to_each(keys, number);
  lists.append("short", {7, 8});
  lists.append("none", Numbers());
  close_heap();

  lists = heap().root<Postings>("lists");
  for (const std::string& key : keys) EXPECT_EQ(lists.get(key), first_numbers(1000));
  EXPECT_EQ(lists.get("short"), (Numbers{7, 8}));
  EXPECT_EQ(lists.count("a"), 1000);
  EXPECT_FALSE(lists.contains("none"));
  std::multiset<std::string> listed;
  lists.for_each_key([&](const std::string& key) { listed.insert(key); });
  EXPECT_EQ(listed, (std::multiset<std::string>{"", "a", "b", "short"}));
  lists.clear();
  EXPECT_EQ(count_objects(lists), 0);
}

TEST_F(ListMapTest, AListMayOutgrowTheBudgetAndAnAppendFetchesOnlyItsEnd) {
  constexpr std::uint32_t kLength = 3'000'000;
  auto lists = heap().root<Postings>("lists");
  lists.append("the", first_numbers(kLength));
  lists.evict("the");
  heap().flush();
  const ContainerStats before = stats_of_root(heap(), "lists");
  lists.push_back("the", kLength);
  EXPECT_LT(stats_of_root(heap(), "lists").dirty_bytes, 100);
  EXPECT_EQ(stats_of_root(heap(), "lists").misses, before.misses + 1);

  std::uint32_t next = 0;
  lists.for_each("the", [&](std::uint32_t number) { next += number == next ? 1 : 0; });
  EXPECT_EQ(next, kLength + 1);
  EXPECT_THROW(lists.for_each("the", [&](std::uint32_t) { lists.erase("the"); }), NotFound);
  EXPECT_EQ(count_objects(lists), 0);
}

TEST_F(ListMapTest, ARefusedAppendChangesNothing) {
  auto lists = heap().root<Postings>("lists");
  lists.append("a", first_numbers(10));
  EXPECT_THROW(lists.append("a", first_numbers(13'000'000)), PoolFull);
  const std::vector<std::string> keys{"a", std::string(1001, 'k')};
  EXPECT_THROW(lists.push_back_to_each(keys, 1), InvalidArgument);
  EXPECT_THROW(heap().atomically([&](Group&) { lists.push_back("a", 1); }), UsageError);
  EXPECT_EQ(lists.get("a"), first_numbers(10));
  EXPECT_EQ(count_objects(lists), 1);
}

const VictimRole kAppender("list-map", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto lists = heap.root<Postings>("lists");
  lists.append("a", first_numbers(1000));
  lists.push_back("b", 0);
  heap.flush();
  const PauseAction stop("lists.chunk_made", [&] {
    // This write cannot be saved before the chunk is.
    std::jthread([&] { lists.push_back("b", 1), lists.evict("b"); }).join();
    ++progress.started;
    while (true) pause();
  });
  lists.append("a", first_numbers(1000));
});

TEST_F(ListMapTest, AnOpeningFreesWhatACrashLeftOfAnAppend) {
  Victim(kAppender, 0).kill_when([](const Progress& now) { return now.started != 0; });
  const auto lists = heap().root<Postings>("lists");
  EXPECT_EQ(lists.get("a"), first_numbers(1000));
  EXPECT_EQ(lists.get("b"), first_numbers(2));
  EXPECT_EQ(count_objects(lists), 3);
}

}  // namespace
}  // namespace farheap::testing::list_map
