// Stand-ins and references treat their operands as a `T&` would.
#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <stdexcept>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::element_refs {
namespace {

using ::testing::ElementsAre;

struct Order {
  std::string name;
  std::vector<std::int64_t> items;
  std::int64_t total = 0;
};

struct Slot {
  UniqueField<std::string> order;
};

class ElementRefTest : public SmallHeapTest {
 protected:
  template <class Container = Vector<std::int64_t>>
  Container holding(std::initializer_list<typename Container::value_type> values) {
    auto container = heap().temporary<Container>();
    for (const auto& value : values) container.push_back(value);
    return container;
  }
  template <class Container>
  static auto values_of(const Container& container) {
    return std::vector<typename Container::value_type>(container.begin(), container.end());
  }
};

TEST_F(ElementRefTest, AStoreConvertsItsArgument) {
  const auto count = heap().root<std::int64_t>("count");
  const auto price = heap().make<double>(1.0);
  auto totals = heap().root<HashMap<int, std::uint64_t>>("totals");
  totals.put(1, 1);
  count.store(7);
  price.store(8);
  totals.ref(1).store(9);
  EXPECT_EQ(count.load(), 7);
  EXPECT_EQ(price.load(), 8.0);
  EXPECT_EQ(totals.get(1), 9U);
}

TEST_F(ElementRefTest, ACompoundAssignmentConvertsOnlyItsResult) {
  auto cents = holding({1000, 1000, -3, 3, 10});
  auto rates = holding<Vector<double>>({2.5});
  cents[0] *= 0.9;
  cents[1] /= 0.5;
  cents[2] += 0.5;
  cents[3] -= 0.5;
  cents[4] *= rates[0];
  EXPECT_THAT(values_of(cents), ElementsAre(900, 2000, -2, 2, 25));
  cents[0] += cents[0];
  EXPECT_EQ(cents.at(0), 1800);
  struct {
    unsigned count : 3;
  } packed{5};
  cents[0] += packed.count;
  EXPECT_EQ(cents.at(0), 1805);
}

TEST_F(ElementRefTest, AnAlgorithmThatHoldsAnElementKeepsItsValue) {
  auto numbers = holding({3, 1, 9, 4});
  numbers.rearrange([](auto all) { std::rotate(all.begin(), all.begin() + 1, all.end()); });
  EXPECT_THAT(values_of(numbers), ElementsAre(1, 9, 4, 3));
  numbers.rearrange([](auto all) { std::rotate(all.begin(), all.end() - 1, all.end()); });
  EXPECT_THAT(values_of(numbers), ElementsAre(3, 1, 9, 4));
  std::swap(numbers[0], numbers[1]);
  EXPECT_THAT(values_of(numbers), ElementsAre(1, 3, 9, 4));
}

TEST_F(ElementRefTest, TheRangeOfARearrangeWritesOnlyUntilThatReturns) {
  auto numbers = holding({3, 1, 9});
  std::function<void()> reverse;
  numbers.rearrange([&](auto all) {
    reverse = [all] { std::ranges::reverse(all); };
    reverse();
  });
  EXPECT_THROW(reverse(), UsageError);
  EXPECT_THAT(values_of(numbers), ElementsAre(9, 1, 3));
}

TEST_F(ElementRefTest, AQualifiedSwapMovesWhatElementsOwn) {
  const auto swap_ends = [&](auto slots) {
    slots.push_back(Slot{make_unique<std::string>(heap(), "order")});
    slots.push_back(Slot{});
    std::swap(slots.front(), slots.back());
    EXPECT_FALSE(slots.front().load().order);
    EXPECT_EQ(slots.back().load().order.load(), "order");
  };
  swap_ends(heap().temporary<Vector<Slot>>());
  swap_ends(heap().temporary<List<Slot>>());
}

TEST_F(ElementRefTest, AnOwnerMovesThroughALocalOnlyInARearrange) {
  auto slots = heap().temporary<Vector<Slot>>();
  slots.push_back(Slot{make_unique<std::string>(heap(), "order")});
  slots.push_back(Slot{});
  const auto move_up = [&] {
    const Slot held = slots[0].load();
    slots[0] = Slot{};
    slots[1] = held;
  };
  EXPECT_THROW(move_up(), UsageError);
  EXPECT_EQ(slots.at(0).order.load(), "order");
  slots.rearrange(move_up);
  EXPECT_EQ(slots.at(1).order.load(), "order");
}

TEST_F(ElementRefTest, AssigningOneElementToAnotherFreesNothing) {
  const auto owners_first = [](const Slot& a, const Slot& b) { return a.order && !b.order; };
  auto slots = heap().temporary<Vector<Slot>>();
  auto others = holding<List<Slot>>({Slot{}});
  slots.push_back(Slot{});
  slots.push_back(Slot{make_unique<std::string>(heap(), "order")});
  EXPECT_THROW(slots[1] = slots[0], UsageError);
  others.push_back(Slot{make_unique<std::string>(heap(), "other")});
  EXPECT_THROW(others.back() = others.front(), UsageError);
  EXPECT_THROW(slots[1] = slots.at(0), UsageError);
  EXPECT_THROW(slots[1] = Slot{}, UsageError);
  ASSERT_TRUE(slots.at(1).order);
  EXPECT_EQ(slots.at(1).order.load(), "order");

  slots.rearrange([&](auto all) { std::sort(all.begin(), all.end(), owners_first); });
  const Ptr<std::string> order = slots.at(0).order.get();
  EXPECT_EQ(order.load(), "order");
  slots[0].store(slots.at(1));
  EXPECT_FALSE(order.exists());
}

TEST_F(ElementRefTest, AnAlgorithmWithABufferFreesNoOwnerAndLosesNoElement) {
  struct Job {
    int number = 0;
    UniqueField<int> payload;
  };
  using Jobs = detail::RearrangedRange<Job>;
  const auto is_odd = [](const Job& job) { return job.number % 2 != 0; };
  const auto odd_first = [&](const Job& a, const Job& b) { return is_odd(a) && !is_odd(b); };
  const std::vector<std::function<void(Jobs&)>> algorithms{
      [&](Jobs& jobs) { std::stable_partition(jobs.begin(), jobs.end(), is_odd); },
      [&](Jobs& jobs) { std::stable_sort(jobs.begin(), jobs.end(), odd_first); },
      [&](Jobs& jobs) {
        std::inplace_merge(jobs.begin(), jobs.begin() + 1, jobs.end(), odd_first);
      }};
  for (const auto& algorithm : algorithms) {
    for (int owner = 0; owner < 4; ++owner) {
      auto jobs = heap().temporary<Vector<Job>>();
      for (const int number : {0, 1, 3, 2}) {
        jobs.push_back(Job{number, number == owner ? make_unique<int>(heap(), 7) : nullptr});
      }
      const auto expect_order = [&](const std::vector<int>& expected) {
        EXPECT_TRUE(std::ranges::equal(jobs, expected, {}, &Job::number));
        EXPECT_EQ((*std::ranges::find(jobs, owner, &Job::number)).payload.load(), 7);
      };
      const auto fail = [&](Jobs& all) { algorithm(all), throw std::runtime_error("undo"); };
      EXPECT_THROW(jobs.rearrange(fail), std::runtime_error);
      expect_order({0, 1, 3, 2});
      jobs.rearrange(algorithm);
      expect_order({1, 3, 0, 2});
    }
  }
}

TEST_F(ElementRefTest, ARefusedAssignmentFreesWhatItsTemporaryOwns) {
  auto slots = holding<Vector<Slot>>({Slot{}});
  auto owner = make_unique<std::string>(heap(), "order");
  const Ptr<std::string> order = owner.get();
  EXPECT_THROW(slots[0] = Slot{std::move(owner)}, UsageError);
  EXPECT_FALSE(order.exists());
}

const std::string& name_of(const Order& order) { return order.name; }

TEST_F(ElementRefTest, AViewCopiesWhatItsFunctionRefersTo) {
  const std::string name(40, 'a');
  const auto expect_name = [&](auto&& orders, auto function) {
    auto names = std::forward<decltype(orders)>(orders) | std::views::transform(function);
    ASSERT_FALSE(std::is_reference_v<decltype(*names.begin())>);
    EXPECT_EQ(std::ranges::count(names, name), 1);
  };
  const auto lambda = [](const Order& order) -> const auto& { return order.name; };
  auto orders = holding<Vector<Order>>({{name, {}, 2}, {"", {}, 1}});
  expect_name(orders, lambda);
  expect_name(orders, name_of);
  expect_name(orders, std::mem_fn(&Order::name));
  const auto second = [](int, const Order& order) -> const auto& { return order.name; };
  expect_name(orders, std::bind_front(second, 0));
  expect_name(orders, std::ref(lambda));
  expect_name(orders, [](const auto& order) -> const auto& { return name_of(order); });
  expect_name(orders, [](const auto& order) -> const auto& { return order.name; });
  expect_name(std::as_const(orders), [](auto&& order) -> auto&& { return order.name; });
  expect_name(orders.scan(), lambda);
  expect_name(holding<List<Order>>({{name, {}}}) | std::views::reverse, lambda);
  const std::string other;
  expect_name(holding<Vector<std::string>>({"a", "b"}),
              [&](const auto& word) -> const std::string& { return word == "a" ? name : other; });
}

TEST_F(ElementRefTest, AProjectionMayReferIntoTheIteratorsCopy) {
  auto orders = holding<Vector<Order>>({{std::string(40, 'b'), {}}, {std::string(40, 'a'), {}}});
  const auto least_by = [&](auto projection) {
    return std::ranges::min_element(orders, {}, projection) - orders.begin();
  };
  EXPECT_EQ(least_by([](const auto& order) -> std::string_view { return order.name; }), 1);
  EXPECT_EQ(least_by([](const auto& order) -> const std::string& { return name_of(order); }), 1);
  EXPECT_EQ(least_by([](const auto& order) { return name_of(order); }), 1);
  EXPECT_EQ(least_by(std::mem_fn(&Order::name)), 1);
  EXPECT_EQ(least_by(&Order::name), 1);
  EXPECT_EQ(least_by(name_of), 1);
  EXPECT_EQ(least_by([](const Order& order) { return std::tie(order.total, order.name); }), 1);
}

TEST_F(ElementRefTest, AViewLeavesOtherResultsAlone) {
  auto indexes = holding({1, 0});
  std::vector<std::string> words{"far", "near"};
  const auto word = [&](std::int64_t i) -> std::string& { return words[i]; };
  const auto view = [&](std::int64_t i) { return std::string_view(words[i]); };
  for (std::string& each : indexes | std::views::transform(word)) each += '!';
  EXPECT_EQ((indexes | std::views::transform(view)).front(), "near!");
  EXPECT_EQ((indexes | std::views::transform(std::identity())).front(), 1);

  struct Node {
    std::vector<Node> children;
  };
  auto nodes = holding<Vector<Node>>({Node{}});
  const auto label = [&](const Node& node) -> const std::string& {
    return words[node.children.size()];
  };
  EXPECT_EQ(&(nodes | std::views::transform(label)).front(), words.data());

  auto orders = holding<Vector<Order>>({{"b", {}, 1}, {"a", {}, 1}});
  const auto key = [](const Order& order) { return std::tuple(order.total, order.name); };
  EXPECT_EQ((*std::ranges::min_element(orders, {}, key)).name, "a");
}

TEST_F(ElementRefTest, AViewOfAMemberGivesValues) {
  const std::string name(40, 'a');
  const auto expect_name = [&](auto&& orders) {
    auto names = std::forward<decltype(orders)>(orders) | std::views::transform(&Order::name);
    EXPECT_FALSE(std::is_reference_v<decltype(*names.begin())>);
    EXPECT_EQ(std::ranges::count(std::move(names) | std::views::take(5), name), 1);
  };
  auto orders = holding<Vector<Order>>({{name, {}, 2}, {"", {}, 1}});
  expect_name(orders);
  expect_name(std::as_const(orders));
  expect_name(orders.scan());
  expect_name(std::ranges::subrange(orders.rbegin(), orders.rend()));
  expect_name(orders | std::views::filter([](const Order& order) { return order.total == 2; }));
  expect_name(holding<List<Order>>({{name, {}}}) | std::views::reverse);
  orders.sort([](const Order& a, const Order& b) { return a.total < b.total; });
  EXPECT_EQ(orders.at(1).load(&Order::name), name);
  std::swap(orders[0], orders[1]);
  EXPECT_EQ(orders.at(0).load(&Order::name), name);
  std::ranges::swap(orders.front(), orders.back());
  EXPECT_EQ(orders.at(1).load(&Order::name), name);
}

}  // namespace
}  // namespace farheap::testing::element_refs
