// A container's handle never passes for a value, and its calls treat arguments as standard ones do.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <chrono>
#include <iterator>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/cache.hpp"
#include "farheap/dataframe.hpp"
#include "farheap/list.hpp"
#include "farheap/list_map.hpp"
#include "farheap/queue.hpp"
#include "farheap/set.hpp"
#include "farheap/vector.hpp"
#include "runtime/interface/space.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::handles {
namespace {

using HandlesTest = SmallHeapTest;
using Row = std::vector<int>;

template <class Container>
void expect_no_temporary_over_a_root(Heap& heap, auto... arguments) {
  static_assert(!std::is_copy_constructible_v<Container> && !std::is_copy_assignable_v<Container>);
  auto root = heap.root<Container>(Container::type_tag(), arguments...);
  auto fresh = heap.temporary<Container>(arguments...);
  EXPECT_THROW(root = fresh.share(), UsageError);
  // NOLINTBEGIN(bugprone-use-after-move,clang-analyzer-cplusplus.Move)
  EXPECT_THROW(root = std::move(fresh), UsageError);
  EXPECT_TRUE(root.empty() && fresh.empty());
  const Container old = std::move(root);
  EXPECT_THROW(root = std::move(fresh), UsageError);
  root = {};
  root = std::move(fresh);
  // NOLINTEND(bugprone-use-after-move,clang-analyzer-cplusplus.Move)
  EXPECT_TRUE(root.empty());
}

TEST_F(HandlesTest, ATemporaryCannotTakeARootsPlace) {
  expect_no_temporary_over_a_root<Vector<int>>(heap());
  expect_no_temporary_over_a_root<Queue<int>>(heap());
  expect_no_temporary_over_a_root<List<int>>(heap());
  expect_no_temporary_over_a_root<HashMap<int, int>>(heap());
  expect_no_temporary_over_a_root<OrderedMap<int, int>>(heap());
  expect_no_temporary_over_a_root<HashSet<int>>(heap());
  expect_no_temporary_over_a_root<ListMap<int, int>>(heap());
  expect_no_temporary_over_a_root<Cache<int, int>>(heap(), 1 << 20);
}

template <class Container>
void expect_no_root_over_another(Heap& heap, auto... arguments) {
  struct Day {
    Container log;
  };
  const std::string name = Container::type_tag();
  Day live{heap.root<Container>("live " + name, arguments...)};
  Day staged{heap.root<Container>("staged " + name, arguments...)};
  const auto space_of = [](const Day& day) { return &unwrap(day.log.space()); };
  const auto* const own = space_of(live);
  // NOLINTBEGIN(bugprone-use-after-move,clang-analyzer-cplusplus.Move)
  EXPECT_THROW(live.log = std::move(staged.log), UsageError);
  EXPECT_EQ(space_of(live), own);
  live.log = staged.log.share();
  EXPECT_EQ(space_of(live), space_of(staged));
  live = Day{heap.root<Container>("live " + name, arguments...)};
  EXPECT_EQ(space_of(live), own);
  Container second = staged.log.share();
  EXPECT_THROW(live.log = std::move(second), UsageError);
  staged.log = std::move(second);
  // NOLINTEND(bugprone-use-after-move,clang-analyzer-cplusplus.Move)
  EXPECT_THROW(std::swap(live, staged), UsageError);
  EXPECT_FALSE(std::is_copy_constructible_v<Container> || std::is_copy_assignable_v<Container>);
}

TEST_F(HandlesTest, ARootCannotTakeAnothersPlace) {
  expect_no_root_over_another<Vector<int>>(heap());
  expect_no_root_over_another<Queue<int>>(heap());
  expect_no_root_over_another<List<int>>(heap());
  expect_no_root_over_another<HashMap<int, int>>(heap());
  expect_no_root_over_another<OrderedMap<int, int>>(heap());
  expect_no_root_over_another<HashSet<int>>(heap());
  expect_no_root_over_another<ListMap<int, int>>(heap());
  expect_no_root_over_another<DataFrame>(heap());
}

using Log = Vector<int>;
void promote(Log live, Log staged) { live = std::move(staged); }
void rotate(Log live, Log staged) { (void)std::exchange(live, std::move(staged)); }
void go_on_to_tuesday(Heap& heap, Log log) {
  log = heap.root<Log>("tuesday");
  log.push_back(2);
}

TEST_F(HandlesTest, OneArgumentCannotTakeAnothersPlace) {
  EXPECT_THROW(promote(heap().root<Log>("a"), heap().root<Log>("b")), UsageError);
  const Log a = heap().root<Log>("a");
  EXPECT_THROW(rotate(a.share(), heap().root<Log>("b")), UsageError);
  go_on_to_tuesday(heap(), heap().root<Log>("monday"));
  EXPECT_EQ(heap().root<Log>("tuesday").size(), 1U);
}

void end_on_tuesday(Heap& heap, Log log, int depth) {
  if (depth > 0) return end_on_tuesday(heap, heap.root<Log>("monday"), depth - 1);
  log = heap.root<Log>("tuesday");
}

TEST_F(HandlesTest, KnownBugARecursiveFunctionCannotChangeItsHandle) {
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(end_on_tuesday(heap(), {}, 1)), "another root's place");
}

TEST_F(HandlesTest, AHandleFollowsItsHeap) {
  struct Shop {
    Heap heap;
    Vector<int> sales = heap.root<Vector<int>>("sales");
  };
  Shop shop{open_small_heap("first")};
  Shop next{open_small_heap("second")};
  next.sales.push_back(7);
  // NOLINTBEGIN(bugprone-use-after-move,clang-analyzer-cplusplus.Move)
  EXPECT_THROW(shop.sales = std::move(next.sales), UsageError);
  shop = std::move(next);
  // NOLINTEND(bugprone-use-after-move,clang-analyzer-cplusplus.Move)
  EXPECT_EQ(shop.sales.at(0), 7);
}

TEST_F(HandlesTest, ASharedHandleKeepsItsTemporary) {
  auto first = heap().temporary<Vector<int>>();
  auto second = first.share();
  first.push_back(7);
  first = heap().temporary<Vector<int>>();
  EXPECT_EQ(second.at(0), 7);
  first = std::exchange(second, std::move(first));
  EXPECT_EQ(first.at(0), 7);
  EXPECT_TRUE(second.empty());
}

TEST_F(HandlesTest, AValueThatIsMovedInIsLeftEmpty) {
  auto queue = heap().temporary<Queue<Row>>();
  auto list = heap().temporary<List<Row>>();
  auto map = heap().temporary<HashMap<int, Row>>();
  auto set = heap().temporary<HashSet<Row>>();
  std::vector<Row> rows(9, Row{1, 2});
  queue.push_back(std::move(rows[0]));
  queue.push_front(std::move(rows[1]));
  queue[0] = std::move(rows[2]);
  list.push_back(std::move(rows[3]));
  list.push_front(std::move(rows[4]));
  list.insert(list.end(), std::move(rows[5]));
  map[0] = std::move(rows[6]);
  map.insert_or_assign(1, std::move(rows[7]));
  set.insert(std::move(rows[8]));
  EXPECT_EQ(rows, std::vector<Row>(9));
  rows.assign(queue.begin(), queue.end());
  rows.insert(rows.end(), list.begin(), list.end());
  rows.insert(rows.end(), {map.at(0), map.at(1), *set.begin()});
  EXPECT_EQ(rows, std::vector<Row>(8, Row{1, 2}));
}

TEST_F(HandlesTest, AScanStartsAgainOnlyOnceItHasEnded) {
  auto numbers = heap().temporary<Vector<int>>();
  numbers.resize(10'000, 1);
  auto scan = numbers.scan();
  EXPECT_EQ(std::ranges::distance(scan), 10'000);
  EXPECT_EQ(std::ranges::distance(scan), 10'000);
  EXPECT_EQ(*scan.begin(), 1);
  EXPECT_THROW(scan.begin(), UsageError);
}

TEST_F(HandlesTest, AMapsIteratorDoesNotPassTheEnd) {
  auto days = heap().temporary<OrderedSet<std::string>>();
  days.insert({"Monday", "Sunday"});
  auto last = days.upper_bound("Monday");
  EXPECT_TRUE(days.erase(*last));
  EXPECT_TRUE(++last == days.end());
  EXPECT_THROW(++last, UsageError);  // `std::prev` goes on until this.
}

template <class Result>
constexpr bool kIsConstant = std::is_const_v<Result>;

TEST(ReturnedCopy, IsConstant) {
  using Pair = std::pair<Row, int>;
  const HashMap<int, Row> hashed;
  const OrderedMap<int, Row> ordered;
  const Ptr<Pair> pointer;
  Cache<int, Row> cache;
  Group* const group = nullptr;
  WriteGuard<Row> guard;
  EXPECT_TRUE(kIsConstant<decltype(hashed.get(0))>);
  EXPECT_TRUE(kIsConstant<decltype(hashed.get_many({}))>);
  EXPECT_TRUE(kIsConstant<decltype(ordered.get(0))>);
  EXPECT_TRUE(kIsConstant<decltype(ordered.get_many({}))>);
  EXPECT_TRUE(kIsConstant<decltype(ordered.range().front())>);
  EXPECT_TRUE(kIsConstant<decltype(ordered.range().back())>);
  EXPECT_TRUE(kIsConstant<decltype(Vector<Row>().get_many({}))>);
  EXPECT_TRUE(kIsConstant<decltype(ListMap<int, Row>().get(0))>);
  EXPECT_TRUE(kIsConstant<decltype(cache.get(0))>);
  EXPECT_TRUE(kIsConstant<decltype(cache.get_or_compute(0, std::declval<Row (*)()>()))>);
  EXPECT_TRUE(kIsConstant<decltype(pointer.load())>);
  EXPECT_TRUE(kIsConstant<decltype(pointer.load(&Pair::first))>);
  EXPECT_TRUE(kIsConstant<decltype(group->get(hashed, 0))>);
  EXPECT_TRUE(kIsConstant<decltype(group->get(ordered, 0))>);
  EXPECT_TRUE(kIsConstant<decltype(group->load(pointer))>);
  EXPECT_TRUE(kIsConstant<decltype(*guard)>);
  EXPECT_TRUE(kIsConstant<decltype(*Ptr<std::chrono::hours>().write() *= 2)>);
}

}  // namespace
}  // namespace farheap::testing::handles
