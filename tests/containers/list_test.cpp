// `List` against `std::list`, under constant eviction.
#include "farheap/list.hpp"

#include <list>
#include <thread>

#include "base/pause_point.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using ListTest = SmallHeapTest;

static_assert(std::ranges::bidirectional_range<List<int>> && std::ranges::sized_range<List<int>>);

TEST_F(ListTest, FollowsAModelThroughIteratorsThatStayValid) {
  Dice dice(1);
  std::list<Person> model;
  for (int opening = 0; opening < 2; ++opening) {
    auto list = heap().root<List<Person>>("list");
    std::vector<std::pair<List<Person>::iterator, std::list<Person>::iterator>> places;
    for (std::pair place(list.begin(), model.begin()); place.first != list.end();) {
      places.emplace_back(place.first++, place.second++);
    }
    for (int step = 0; step < 12'000 && !HasFailure(); ++step) {
      const Person fresh{pattern(step, dice.scaled(15)), dice()};
      if (places.empty() || dice.one_in(8)) {
        places.emplace_back(list.push_back(fresh), model.insert(model.end(), fresh));
      } else if (dice.one_in(8)) {
        places.emplace_back(list.push_front(fresh), model.insert(model.begin(), fresh));
      }
      std::swap(places[dice.below(places.size())], places.back());
      const auto [far, near] = places.back();
      ASSERT_TRUE(*far == *near);
      if (dice.one_in(3)) {
        places.emplace_back(list.insert(far, fresh), model.insert(near, fresh));
      } else if (dice.one_in(step < 2000 ? 1 : 3)) {
        const auto [far_next, near_next] = std::pair(list.erase(far), model.erase(near));
        ASSERT_TRUE(near_next == model.end() ? far_next == list.end() : *far_next == *near_next);
        EXPECT_THROW(*far, NotFound);
        places.pop_back();
      } else {
        list[far] = *near = fresh;
      }
      ASSERT_EQ(list.size(), model.size());
    }
    EXPECT_TRUE(std::ranges::equal(list.scan(), model));
    EXPECT_TRUE(std::equal(list.rbegin(), list.rend(), model.rbegin(), model.rend()));
    EXPECT_GT(heap().stats().total.misses, 100U);
    close_heap();
  }
  auto list = heap().root<List<Person>>("list");
  const auto odd = [](const Person& person) { return person.number % 2 == 1; };
  EXPECT_EQ(list.remove_if(odd), model.remove_if(odd));
  EXPECT_TRUE(list.pop_front() == model.front() && list.pop_back() == model.back());
  list.clear();
  EXPECT_EQ(list.pop_back(), std::nullopt);
  EXPECT_THROW(list.front().load(), std::out_of_range);
  EXPECT_THROW(list.erase(list.end()), std::out_of_range);
  EXPECT_THROW(list.erase(heap().temporary<List<Person>>().emplace_back()), UsageError);
}

TEST_F(ListTest, IterationPrefetches) {
  auto list = heap().root<List<int>>("list");
  for (int i = 0; i < 1000; ++i) list.push_back(i);
  close_heap();
  list = heap().root<List<int>>("list");
  const auto at = std::next(list.begin(), 100);
  // Nothing but a prefetch can bring this in.
  while (!list.is_local(at)) yield();
  EXPECT_EQ(*at, 100);
}

TEST_F(ListTest, ThreadsPushAndPopAtOnce) {
  constexpr unsigned kThreads = 4;
  constexpr std::uint64_t kEach = 3000;
  auto list = heap().root<List<std::uint64_t>>("list");
  std::atomic<std::uint64_t> sum = 0;
  on_threads(kThreads, [&](unsigned thread) {
    for (std::uint64_t i = 1; i <= kEach; ++i) {
      thread % 2 == 0 ? list.push_back(i) : list.push_front(i);
      if (i % 2 == 0) sum += (thread < 2 ? list.pop_back() : list.pop_front()).value();
      if (i % 1000 == 0) heap().flush();
    }
  });
  close_heap();
  list = heap().root<List<std::uint64_t>>("list");
  for (const std::uint64_t value : list) sum += value;
  EXPECT_EQ(list.size(), kThreads * kEach / 2);
  EXPECT_EQ(sum, kThreads * kEach * (kEach + 1) / 2);
}

TEST_F(ListTest, AClearTakesTheElementsAndTheSizeAtOneInstant) {
  auto list = heap().root<List<int>>("list");
  list.push_back(1);
  const auto first = list.begin();
  PauseGate clearing("list.clearing");
  const std::jthread clearer([&] { list.clear(); });
  clearing.wait_until_reached();
  EXPECT_THROW(list.update(first, [](int&) {}), NotFound);
  EXPECT_EQ(list.size(), 0U);
  clearing.release();
}

}  // namespace
}  // namespace farheap::testing
