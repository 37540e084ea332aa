// `Vector` and `Queue` against `std::deque`, under constant eviction.
#include <deque>

#include "farheap/queue.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

// Not a power of two, and small enough to be copied by the line.
using Row = std::array<std::uint64_t, 13>;

template <class T>
T any_value(Dice& dice) {
  const std::uint64_t seed = dice();
  if constexpr (std::is_same_v<T, Row>) {
    return {seed, ~seed, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, seed};
  } else if constexpr (std::is_same_v<T, Person>) {
    return {pattern(seed, dice.scaled(14)), seed};
  } else {
    return pattern(seed, dice.scaled(14));
  }
}

template <class Far>
class SequenceModelTest : public SmallHeapTest {
 protected:
  using T = typename Far::value_type;
  static constexpr bool kQueue = requires(Far far) { far.pop_front(); };
  // Runs reach several chunks, and sizes about twice the budget.
  static constexpr unsigned kRunBits = detail::Packed<T> ? 11 : 6;
  static constexpr std::uint64_t kLargeSize = detail::Packed<T> ? 150'000 : 12'000;

  Far open() { return heap().template root<Far>("sequence"); }

  void grow(Far& far, std::uint64_t count) {
    std::vector<T> values(count);
    std::ranges::generate(values, [&] { return any_value<T>(dice_); });
    if constexpr (kQueue) {
      if (dice_.one_in(2)) {
        for (const T& value : values) far.push_front(value);
        model_.insert(model_.begin(), values.rbegin(), values.rend());
        return;
      }
    }
    if (dice_.one_in(2)) {
      far.append(values);
    } else {
      std::ranges::copy(values, std::back_inserter(far));
    }
    model_.insert(model_.end(), values.begin(), values.end());
  }

  void shrink(Far& far, std::uint64_t count) {
    count = std::min<std::uint64_t>(count, model_.size());
    const bool other_way = dice_.one_in(2);
    if constexpr (kQueue) {
      for (; other_way && count > 0; --count, model_.pop_front()) {
        ASSERT_TRUE(far.pop_front() == model_.front());
      }
    } else if (other_way) {
      model_.resize(model_.size() - count);
      return far.resize(model_.size());
    }
    for (; count > 0; --count, model_.pop_back()) ASSERT_TRUE(far.pop_back() == model_.back());
  }

  void touch(Far& far, std::uint64_t count) {
    if (model_.empty()) return;
    const std::uint64_t near_end = model_.size() - std::min<std::uint64_t>(count, model_.size());
    const std::uint64_t first = dice_.one_in(2) ? near_end : dice_.below(model_.size());
    for (std::uint64_t i = first; i < std::min<std::uint64_t>(first + count, model_.size()); ++i) {
      ASSERT_TRUE(std::as_const(far)[i] == model_[i]) << i;
      if (dice_.one_in(5)) far[i] = model_[i] = any_value<T>(dice_);
      if (dice_.one_in(20))
        far[i].update([&](T& value) { value = model_[i] = any_value<T>(dice_); });
      ASSERT_TRUE(far[i] == model_[i]) << i;
    }
    ASSERT_TRUE(far.front() == model_.front() && far.back() == model_.back());
    if (dice_.one_in(10)) far.evict(first % model_.size());
  }

  // Drifts towards `size`, and then wanders about it.
  void wander(std::uint64_t size, int steps) {
    Far far = open();
    for (bool arrived = false; steps > 0 && !HasFailure(); steps -= arrived ? 1 : 0) {
      const bool below = model_.size() < size;
      const std::uint64_t count = dice_.scaled(kRunBits);
      dice_.one_in(arrived ? 2 : 10) != below ? grow(far, count) : shrink(far, count);
      touch(far, dice_.scaled(kRunBits - 2));
      if (dice_.one_in(100)) heap().flush();
      ASSERT_EQ(far.size(), model_.size());
      arrived = arrived || (model_.size() < size) != below;
    }
    ASSERT_TRUE(std::ranges::equal(far.scan(), model_));
    ASSERT_TRUE(std::equal(far.rbegin(), far.rend(), model_.rbegin(), model_.rend()));
  }

  Dice dice_{1};
  std::deque<T> model_;
};

using Sequences = ::testing::Types<Vector<Row>, Queue<Row>, Vector<std::string>, Queue<Person>>;
TYPED_TEST_SUITE(SequenceModelTest, Sequences);

TYPED_TEST(SequenceModelTest, FollowsTheModel) {
  this->wander(1, 1000);
  this->wander(this->kLargeSize, 500);
  EXPECT_GT(this->heap().stats().total.misses, 100U);
  this->close_heap();
  this->wander(this->kLargeSize, 200);
  this->wander(1, 500);

  TypeParam far = this->open();
  this->grow(far, 5000);
  far.clear();
  EXPECT_EQ(far.pop_back(), std::nullopt);
  EXPECT_THROW(far.at(0), std::out_of_range);
  EXPECT_THROW(far.back().load(), std::out_of_range);
  this->heap().flush();
  // The header, and for a queue the chunk that it stands in.
  EXPECT_LE(far.space().count(), 2U);
}

}  // namespace
}  // namespace farheap::testing
