// What a read gives keeps its value, as `auto x = v[i]` does for a standard container.
#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <span>
#include <stdexcept>
#include <string>
#include <thread>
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
      if (state > 0) numbers.evict(0);
      for (int i = 0; state == 2 && i < 9; ++i) numbers.at(i % 3);
      check(numbers);
    }
  }
};

TEST_F(NamedElementTest, ASwapThroughAutoLosesNothing) {
  const auto swap_ends = [](auto values) {
    const std::vector<typename decltype(values)::value_type> expected{
        std::as_const(values).back(), std::as_const(values).front()};
    auto first = *values.begin();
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
      [](Numbers& v) { ++v.front(); },
      [](Numbers& v) { swap(v[2], v[0]); },
      [](Numbers& v) { v.sort(); },
      [](Numbers& v) { v.rearrange([](auto all) { std::ranges::reverse(all); }); },
      [](Numbers& v) { v.write(0, std::vector{1, 2}); },
      [](Numbers& v) { v.update_chunks([](std::span<int> run) { run[0] = 0; }); },
      [](Numbers& v) { v.clear(), v.resize(3); },
      [](Numbers& v) { v.pop_back(), v.pop_back(), v.pop_back(), v.push_back(0); },
      [](Numbers& v) { std::thread([&] { v[0] = 0; }).join(); }};
  for (const auto& change : changes) {
    SCOPED_TRACE(&change - changes.data());
    in_each_state([&](Numbers& numbers) {
      auto slot = numbers[0];
      auto first = *numbers.begin();
      auto both = std::make_pair(*numbers.begin(), numbers.begin()[1]);
      const auto captured = [first] { return first + 0; };
      change(numbers);
      EXPECT_EQ(std::move(slot) + 0, 9);
      EXPECT_EQ(first + 0, 9);
      EXPECT_EQ(both.first + 0, 9);
      EXPECT_EQ(captured(), 9);
    });
  }
}

TEST_F(NamedElementTest, AutoKeepsAClassForEachWayOfReading) {
  auto orders = holding<Vector<Order>>({{"old"}});
  auto names = holding<List<std::string>>({"old", "last"});
  auto order = *orders.begin();
  auto name = *names.begin();
  auto last = std::as_const(names).back();
  auto copy = orders.at(0);
  orders[0] = Order{"new"};
  names.pop_front();
  names.clear();
  EXPECT_EQ(order.name, "old");
  EXPECT_EQ(copy.load().name, "old");
  EXPECT_EQ(copy.load(&Order::name), "old");
  EXPECT_TRUE(name == "old" && "old" == name && last < name);
}

TEST_F(NamedElementTest, AutoKeepsItsValueWhenARearrangeIsUndone) {
  auto names = holding<Vector<std::string>>({"first", "last"});
  std::vector<Vector<std::string>::const_reference> named;
  const auto change = [&] {
    swap(names[0], names[1]);
    named.push_back(names.at(0));
    throw std::runtime_error("undo");
  };
  EXPECT_THROW(names.rearrange(change), std::runtime_error);
  EXPECT_EQ(names.at(0), "first");
  EXPECT_EQ(named[0].load(), "last");
}

TEST_F(NamedElementTest, AReadingLoopNeverThrowsBesideAWriter) {
  in_each_state([](Vector<int>& numbers) {
    int index = 0;
    for (const auto& number : numbers) {
      std::thread([&] { numbers[index] = 0; }).join();
      EXPECT_EQ(number + index++, 9);
    }
  });
}

TEST_F(NamedElementTest, AConstantCopyThatIsMovedHidesAnotherThreadsWrite) {
  auto numbers = holding<Vector<int>>({9});
  const auto constant = *numbers.begin();
  std::thread([&] { numbers[0] = 1; }).join();
  EXPECT_EQ(std::move(constant).load(), 9);  // NOLINT(*-move-const-arg)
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

TEST_F(NamedElementTest, ATemporaryThatAProgramsFunctionReturnsHasBeenRead) {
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
  EXPECT_EQ(indexed().load(), 0);
  EXPECT_EQ(dereferenced().load(), 1);
}

TEST_F(NamedElementTest, AnElementServesAsAnIndex) {
  auto numbers = holding<Vector<int>>({2, 8, 7});
  EXPECT_EQ(numbers[numbers[0]].load(), 7);
  EXPECT_EQ(numbers.begin()[numbers[0]].load(), 7);
  EXPECT_EQ(std::as_const(numbers)[numbers[0]], 7);
}

TEST_F(NamedElementTest, AConstantOneOutlastsItsElementsPop) {
  auto jobs = holding<Queue<std::string>>({"first", "second"});
  const auto job = *jobs.begin();
  jobs.pop_front();
  EXPECT_EQ(job, "first");
}

TEST_F(NamedElementTest, TheContainersOwnCallsFetchNothing) {
  auto names = holding<Vector<std::string>>({"far"});
  names.evict(0);
  EXPECT_FALSE(names.is_local(0));
  names.prefetch(0);
  while (!names.is_local(0)) yield();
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
    EXPECT_EQ(read_after(numbers[0], by_thread), 9);
    EXPECT_EQ(read_after(numbers[0], by_task), 1);
  });
}

TEST_F(NamedElementTest, AutoNeverGoesBackOrChangesBesideWriters) {
  auto counts = holding<Vector<int>>({0});
  const auto count = [&] {
    for (int i = 0; i < 5000; ++i) {
      const int written = ++counts[0];
      auto seen = *counts.begin();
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
