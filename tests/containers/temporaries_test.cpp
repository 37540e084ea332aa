// What a temporary guard, stand-in or iterator gives outlasts it, and a copy takes no assignment.
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <numeric>
#include <span>
#include <sstream>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/ordered_map.hpp"
#include "farheap/queue.hpp"
#include "farheap/task.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/as_named.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::temporaries {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

using Numbers = std::vector<int>;
using Cells = std::array<int, 100>;

struct Order {
  int cents = 0;
  Numbers items;
  int grid[2][2]{};  // NOLINT(*-avoid-c-arrays)
};

struct Plain {
  int cents = 0;
  Ptr<Order> order;
  UniqueField<Order> owned;
  std::chrono::system_clock::time_point made;
};

class TemporariesTest : public SmallHeapTest {
 protected:
  const Numbers sevens_ = Numbers(100, 7);
};

template <class Range>
constexpr bool kIsKeptByALoop = !std::is_reference_v<Range>;

TEST_F(TemporariesTest, ALoopOverAGuardsViewKeepsThePin) {
  auto links = heap().temporary<HashMap<int, Numbers>>();
  links.put(0, sevens_);
  Numbers seen;
  for (const int next : *links.find(0)) {
    auto writing = links.find_for_write(0);
    std::ranges::fill(*writing, 0);
    seen.push_back(next);
  }
  EXPECT_EQ(seen, sevens_);
}

TEST_F(TemporariesTest, ALoopOverAWriteGuardsValueKeepsTheGuard) {
  const auto fill = [&](auto pointer) {
    for (int& cell : *pointer.write()) {
      EXPECT_THROW(heap().flush(), UsageError);
      cell = 1;
    }
    ++(*as_named(pointer.write()))[0];
    pointer.evict();
    const auto cells = pointer.load();
    EXPECT_EQ(std::accumulate(cells.begin(), cells.end(), 0), 101);
  };
  fill(heap().make<Numbers>(sevens_));
  fill(heap().make<Cells>());
}

TEST_F(TemporariesTest, AWriteGuardsValueTakesOperators) {
  const auto count = heap().make<int>(1);
  *count.write() = 5;
  *count.write() *= 3;
  EXPECT_EQ((*count.write())++, 15);
  EXPECT_EQ(*count.read(), 16);
}

TEST_F(TemporariesTest, ADereferenceGivesAValue) {
  const auto order = heap().make<Order>(1, sevens_);
  const auto cells = heap().make<Cells>();
  auto lists = heap().temporary<Vector<Numbers>>();
  auto sorted = heap().temporary<OrderedMap<int, Numbers>>();
  lists.push_back(sevens_);
  sorted.put(1, sevens_);
  EXPECT_TRUE(kIsKeptByALoop<decltype(*order.read())>);
  EXPECT_TRUE(kIsKeptByALoop<decltype(*cells.read())>);
  EXPECT_TRUE(kIsKeptByALoop<decltype(lists[0].load())>);
  EXPECT_TRUE(kIsKeptByALoop<decltype(*sorted.begin())>);
  EXPECT_EQ((*order.read()).items, sevens_);
  EXPECT_THAT(*cells.read(), Each(0));
  EXPECT_EQ(lists[0].load(), sevens_);
  EXPECT_EQ((*sorted.lower_bound(1)).second, sevens_);
}

TEST_F(TemporariesTest, ALargeValueIsReadWithNoCopyOnATasksStack) {
  using Large = std::array<int, 200'000>;
  const auto large = heap().make<Large>();
  (*as_named(large.write()))[5] = 7;
  TaskGroup tasks;
  tasks.spawn([&] {
    int sum = (*large.read())[5];
    for (const int cell : *large.read()) sum += cell;
    EXPECT_EQ(sum, 14);
  });
  tasks.wait();
}

TEST_F(TemporariesTest, ASliceOfATemporaryIsACopy) {
  const auto text = heap().make<std::string>("far memory");
  const auto numbers = heap().make<Numbers>(Numbers{1, 2, 3});
  const auto word = (*text.read()).substr(4);
  const auto tail = (*numbers.read()).last(2);
  const auto head = (*numbers.read()).first(2);
  for (char& letter : *text.write()) letter = '-';
  for (int& number : *numbers.write()) number = 0;
  EXPECT_EQ(word, "memory");
  EXPECT_THAT(tail, ElementsAre(2, 3));
  EXPECT_THAT(head, ElementsAre(1, 2));
}

TEST_F(TemporariesTest, AGuardsViewReadsLikeTextAndConvertsOnceItIsNamed) {
  const auto text = heap().make<std::string>("far");
  const auto numbers = heap().make<Numbers>(sevens_);
  std::ostringstream out;
  out << *text.read();
  EXPECT_EQ(out.str(), "far");
  EXPECT_EQ(std::string(*text.read()), "far");
  EXPECT_TRUE(*text.read() == "far" && out.str() == *text.read() && "near" > *text.read());
  EXPECT_TRUE(*text.read() == *text.read() && (*text.read()).starts_with("fa"));

  const auto named_text = *text.read();
  const auto named_numbers = *numbers.read();
  const std::string_view letters = named_text;
  const std::span<const int> span = named_numbers;
  text.store("hot");
  numbers.store(Numbers(100));
  EXPECT_EQ(letters, "far");
  EXPECT_TRUE(std::ranges::equal(span, sevens_));
}

TEST_F(TemporariesTest, ANamedViewMakesAnyKindOfSpan) {
  const auto numbers = heap().make<Numbers>(sevens_);
  auto view = *numbers.write();
  const std::span deduced(view);
  const std::span<const int> constant(view);
  const std::span<const int, 100> fixed(view);
  deduced.back() = 1;
  EXPECT_EQ(constant.back(), 1);
  EXPECT_EQ(fixed.back(), 1);
}

TEST_F(TemporariesTest, OneCallReadsAField) {
  const Order order{5, sevens_, {{1, 2}, {3, 4}}};
  const auto expect_fields = [&](const auto& source) {
    EXPECT_EQ(source().load(&Order::cents), 5);
    EXPECT_EQ(source().load(&Order::items), sevens_);
    EXPECT_THAT(source().load(&Order::grid), ElementsAre(ElementsAre(1, 2), ElementsAre(3, 4)));
  };
  auto map = heap().temporary<HashMap<int, Order>>();
  auto list = heap().temporary<List<Order>>();
  map.put(1, order);
  list.push_back(order);
  expect_fields([&] { return make_unique<Order>(heap(), order); });
  expect_fields([&] { return map.ref(1); });
  expect_fields([&] { return map.find(1); });
  expect_fields([&] { return list.front(); });
}

template <class Container>
void expect_constant_copies() {
  using T = typename Container::value_type;
  const Container* const all = nullptr;
  EXPECT_FALSE((std::is_assignable_v<decltype(all->front()), T>));
  EXPECT_FALSE((std::is_assignable_v<decltype(all->back()), T>));
  EXPECT_FALSE((std::is_assignable_v<decltype(*all->begin()), T>));
  EXPECT_FALSE((std::is_assignable_v<decltype(*all->rbegin()), T>));
  if constexpr (requires { all->at(0); }) {
    EXPECT_FALSE((std::is_assignable_v<decltype((*all)[0]), T>));
    EXPECT_FALSE((std::is_assignable_v<decltype(std::declval<Container&>().at(0)), T>));
  }
}

TEST(ConstantElement, TakesNoAssignment) {
  expect_constant_copies<Vector<std::string>>();
  expect_constant_copies<Queue<Cells>>();
  expect_constant_copies<List<Order>>();
}

}  // namespace
}  // namespace farheap::testing::temporaries
