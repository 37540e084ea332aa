// Standard code that picks its way by an argument's type gives the standard answer for a stand-in.
#include <algorithm>
#include <compare>
#include <iterator>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::stand_in_algorithms {
namespace {

using StandInAlgorithmsTest = SmallHeapTest;

// So `std::ranges::advance` does not compile. It would ignore a step back.
static_assert(!std::input_or_output_iterator<detail::RearrangedRange<std::string>::iterator>);
static_assert(std::random_access_iterator<detail::RearrangedRange<int>::iterator>);

struct Score {
  int player;
  bool operator==(const Score&) const = default;
};

template <class T>
void expect_standard_shifts(Vector<T> far) {
  std::vector<T> model{T{1}, T{2}, T{3}, T{4}, T{5}, T{6}};
  far.append(model);
  for (const int places : {0, 1, 2, 6, 7}) {
    for (const bool right : {true, false}) {
      const auto shift = [&](auto& all) {
        return (right ? std::shift_right(all.begin(), all.end(), places)
                      : std::shift_left(all.begin(), all.end(), places)) -
               all.begin();
      };
      far.rearrange([&](auto all) { EXPECT_EQ(shift(all), shift(model)); });
      EXPECT_TRUE(std::ranges::equal(far, model)) << places << ' ' << right;
    }
  }
}

TEST_F(StandInAlgorithmsTest, ShiftsMoveElements) {
  expect_standard_shifts(heap().temporary<Vector<Score>>());
  expect_standard_shifts(heap().temporary<Vector<int>>());
}

auto comparisons(const auto& a, const auto& b) {
  return std::tuple(a == b, a != b, (a < b), a <= b, (a > b), a >= b, std::is_lt(a <=> b));
}

TEST_F(StandInAlgorithmsTest, ANamedOptionalComparesAsItsValue) {
  using Name = std::optional<std::string>;
  const std::vector<Name> model{std::nullopt, "ann", "bob"};
  auto names = heap().temporary<Vector<Name>>();
  names.append(model);
  const auto expect_like = [&](const auto& stand_in, const Name& value) {
    for (const Name& other : model) {
      EXPECT_EQ(comparisons(stand_in, other), comparisons(value, other));
      EXPECT_EQ(comparisons(other, stand_in), comparisons(other, value));
    }
  };
  for (const unsigned i : {0U, 1U, 2U}) {
    expect_like(names.at(i), model[i]);
    names.rearrange([&](auto all) { expect_like(all[i], model[i]); });
  }
}

}  // namespace
}  // namespace farheap::testing::stand_in_algorithms
