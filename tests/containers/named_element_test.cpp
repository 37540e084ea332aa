// `auto x = v[i]` keeps the element's value, as it does for a standard container.
#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <span>
#include <stdexcept>
#include <string>
#include <thread>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/task.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::named_elements {
namespace {

struct Order {
  std::string name;
};

class NamedElementTest : public SmallHeapTest {
 protected:
  template <class Container>
  Container holding(std::initializer_list<typename Container::value_type> values) {
    auto container = heap().temporary<Container>();
    for (const auto& value : values) container.push_back(value);
    return container;
  }
  /// Gives `check` the numbers from 9 on: newly pushed, remote, and in this thread's line cache.
  void in_each_state(const std::function<void(Vector<int>&)>& check) {
    for (const int state : {0, 1, 2}) {
      SCOPED_TRACE(state);
      auto numbers = holding<Vector<int>>({9, 8, 7});
      if (state > 0) numbers[0].evict();
      for (int i = 0; state == 2 && i < 9; ++i) numbers.at(i % 3);
      check(numbers);
    }
  }
};

TEST_F(NamedElementTest, ASwapThroughAutoLosesNothing) {
  const auto swap_ends = [](auto values) {
    const std::vector expected{std::as_const(values).back(), std::as_const(values).front()};
    auto first = values.front();
    values.front() = values.back();
    values.back() = first;
    EXPECT_TRUE(std::ranges::equal(values, expected));
  };
  swap_ends(holding<Vector<int>>({1, 2}));
  swap_ends(holding<Queue<std::string>>({"a", "b"}));
  swap_ends(holding<List<int>>({1, 2}));
}

TEST_F(NamedElementTest, AutoKeepsItsValueThroughAnyChange) {
  using Numbers = Vector<int>;
  const std::vector<std::function<void(Numbers&)>> changes{
      [](Numbers& v) { v[0] = 0; },
      [](Numbers& v) { ++*v.begin(); },
      [](Numbers& v) { swap(v[2], v[0]); },
      [](Numbers& v) { v.sort(); },
      [](Numbers& v) { v.rearrange([&] { std::ranges::reverse(v); }); },
      [](Numbers& v) { v.write(0, std::vector{1, 2}); },
      [](Numbers& v) { v.update_chunks([](std::span<int> run) { run[0] = 0; }); },
      [](Numbers& v) { v.clear(), v.resize(3); },
      [](Numbers& v) { v.pop_back(), v.pop_back(), v.pop_back(), v.push_back(0); },
      [](Numbers& v) { std::thread([&] { v[0] = 0; }).join(); }};
  for (const auto& change : changes) {
    SCOPED_TRACE(&change - changes.data());
    in_each_state([&](Numbers& numbers) {
      auto first = numbers[0];
      auto both = std::make_pair(numbers[0], numbers[1]);
      const auto captured = [first] { return first + 0; };
      change(numbers);
      EXPECT_EQ(first + 0, 9);
      EXPECT_EQ(both.first + 0, 9);
      EXPECT_EQ(captured(), 9);
    });
  }
}

TEST_F(NamedElementTest, AutoKeepsAClassForEachWayOfReading) {
  auto orders = holding<Vector<Order>>({{"old"}});
  auto names = holding<List<std::string>>({"old", "last"});
  auto order = orders[0];
  auto name = names.front();
  auto last = names.back();
  auto copy = order;
  orders[0] = Order{"new"};
  names.pop_front();
  names.clear();
  EXPECT_EQ(order->name, "old");
  EXPECT_EQ((*copy).name, "old");
  EXPECT_EQ(order.load(&Order::name), "old");
  EXPECT_TRUE(name == "old" && "old" == name && last < name);
}

TEST_F(NamedElementTest, AutoKeepsItsValueWhenARearrangeIsUndone) {
  auto names = holding<Vector<std::string>>({"first", "last"});
  std::vector<std::remove_const_t<Vector<std::string>::reference>> named;
  const auto change = [&] {
    swap(names[0], names[1]);
    named.push_back(names[0]);
    throw std::runtime_error("undo");
  };
  EXPECT_THROW(names.rearrange(change), std::runtime_error);
  EXPECT_EQ(names.at(0), "first");
  EXPECT_EQ(named[0].load(), "last");
}

TEST(ElementWatch, AWriterMeetsAnOutageOnceHoweverManyElementsAreNamed) {
  const std::uint64_t container = 0;
  const detail::WatchHandle first(detail::start_watch({container, 0}));
  const detail::WatchHandle second(detail::start_watch({container, 1}));
  int reads = 0;
  const auto fail = [&](std::uint64_t, detail::TakeBytes) {
    ++reads;
    throw Unavailable("no server answers");
  };
  detail::before_writing(container, {0, 2}, fail);
  EXPECT_THROW(detail::first_bytes(*first.get(), fail), Unavailable);
  EXPECT_THROW(detail::first_bytes(*second.get(), fail), Unavailable);
  EXPECT_EQ(reads, 1);
}

TEST_F(NamedElementTest, AConstantOneThrowsOnceAnotherThreadOrTaskHasChangedItsElement) {
  in_each_state([](Vector<int>& numbers) {
    const auto constant = numbers[0];
    auto copy = numbers[0];
    const auto second = numbers[1];
    const auto& neighbour = numbers[2];
    EXPECT_EQ(second.load(), 8);
    std::thread([&] { numbers[0] = 1; }).join();
    TaskGroup tasks;
    tasks.spawn([&] { ++numbers[1]; });
    tasks.wait();
    EXPECT_THROW(constant.load(), UsageError);
    EXPECT_THROW(*constant, UsageError);
    EXPECT_THROW(numbers[2] += constant, UsageError);
    EXPECT_THROW(std::as_const(copy).load(), UsageError);
    EXPECT_THROW(second.load(), UsageError);
    EXPECT_EQ(copy.load(), 9);
    EXPECT_EQ(neighbour.load(), 7);
  });
  auto names = holding<List<std::string>>({"old"});
  const auto name = names.front();
  std::thread([&] { names.front() = "new"; }).join();
  EXPECT_THROW(name.load(), UsageError);
  std::thread([&] { names.pop_front(); }).join();
  EXPECT_EQ(name, "old");
}

// A copy would keep the 9. `return constant` moves it in the same way.
TEST_F(NamedElementTest, KnownBugAConstantCopyThatIsMovedShowsAnotherThreadsWrite) {
  auto numbers = holding<Vector<int>>({9});
  const auto constant = numbers[0];
  std::thread([&] { numbers[0] = 1; }).join();
  EXPECT_EQ(std::move(constant).load(), 1);  // NOLINT(*-move-const-arg)
}

TEST_F(NamedElementTest, ATemporaryFromAnAdaptorNeverThrowsBesideAWriter) {
  auto counts = holding<Vector<int>>({0});
  const std::jthread writer([&] {
    for (int i = 0; i < 5000; ++i) ++counts[0];
  });
  for (int seen = 0; seen < 5000; std::this_thread::yield()) {
    const int direct = *counts.begin();
    const int reversed = *counts.rbegin();
    const int moved = std::ranges::iter_move(counts.begin());
    ASSERT_TRUE(seen <= direct && direct <= reversed && reversed <= moved);
    seen = moved;
  }
}

TEST_F(NamedElementTest, ATemporaryThatAProgramsFunctionReturnsShowsAnotherThreadsWrite) {
  struct WriteAtExit {
    ~WriteAtExit() {
      std::thread([this] { ++(*counts)[0]; }).join();
    }
    Vector<int>* counts;
  };
  auto counts = holding<Vector<int>>({0});
  const auto indexed = [&]() -> Vector<int>::reference {
    const WriteAtExit write{&counts};
    return counts[0];
  };
  const auto dereferenced = [&]() -> decltype(auto) {
    const WriteAtExit write{&counts};
    return *counts.begin();
  };
  EXPECT_EQ(indexed().load(), 1);
  EXPECT_EQ(dereferenced().load(), 2);
}

TEST_F(NamedElementTest, AnElementServesAsAnIndex) {
  auto numbers = holding<Vector<int>>({2, 8, 7});
  EXPECT_EQ(numbers[numbers[0]].load(), 7);
  EXPECT_EQ(numbers.begin()[numbers[0]].load(), 7);
  EXPECT_EQ(std::as_const(numbers)[numbers[0]], 7);
}

TEST_F(NamedElementTest, AConstantOneThrowsOnceItsElementHasChanged) {
  in_each_state([](Vector<int>& numbers) {
    const auto old = numbers[0];
    auto&& reference = numbers[0];
    auto&& neighbour = numbers[1];
    numbers[0] = 0;
    EXPECT_THROW(old.load(), UsageError);
    EXPECT_THROW(numbers[2] = reference, UsageError);
    EXPECT_THROW(numbers[2] += reference, UsageError);
    for (int i = 0; i < 100; ++i) ++numbers[2];
    EXPECT_THROW(old.load(), UsageError);
    EXPECT_EQ(neighbour.load(), 8);
  });
}

TEST_F(NamedElementTest, OneThatIsWrittenThroughFollowsItsElement) {
  in_each_state([](Vector<int>& numbers) {
    auto&& total = numbers[0];
    total += 1;
    EXPECT_EQ(total.load(), 10);
    numbers[0] = 3;
    EXPECT_EQ(total.load(), 3);
  });
}

TEST_F(NamedElementTest, AConstantOneOutlastsItsElementsPop) {
  auto jobs = holding<Queue<std::string>>({"first", "second"});
  const auto job = jobs.front();
  jobs.pop_front();
  EXPECT_EQ(job, "first");
}

TEST_F(NamedElementTest, NamingOneFetchesNothing) {
  auto names = holding<Vector<std::string>>({"far"});
  names[0].evict();
  auto name = names[0];
  EXPECT_FALSE(name.is_local());
}

TEST_F(NamedElementTest, AnotherWritersChangeNeverMakesATemporaryThrow) {
  in_each_state([](Vector<int>& numbers) {
    const auto read_after = [](Vector<int>::reference&& seen, const auto& write) -> int {
      write();
      return std::forward<decltype(seen)>(seen);
    };
    const auto by_thread = [&] {
      numbers[1] = 0;
      std::thread([&] { numbers[0] = 1; }).join();
    };
    const auto by_task = [&] {
      TaskGroup tasks;
      tasks.spawn([&] {
        for (int i = 0; i < 100; ++i) ++numbers[0];
      });
      tasks.wait();
    };
    EXPECT_EQ(read_after(numbers[0], by_thread), 1);
    EXPECT_EQ(read_after(numbers[0], by_task), 101);
  });
}

TEST_F(NamedElementTest, AutoNeverGoesBackOrChangesBesideWriters) {
  auto counts = holding<Vector<int>>({0});
  const auto count = [&] {
    for (int i = 0; i < 5000; ++i) {
      const int written = ++counts[0];
      auto seen = counts[0];
      const int first = seen;
      ASSERT_GE(first, written);
      ++counts[0];
      ASSERT_EQ(seen + 0, first);
    }
  };
  const std::jthread second(count);
  const std::jthread third(count);
  count();
}

}  // namespace
}  // namespace farheap::testing::named_elements
