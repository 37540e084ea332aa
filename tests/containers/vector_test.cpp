// What a `Vector` does beyond the model: algorithms, spans, prefetching, threads and errors.
#include "farheap/vector.hpp"

#include <functional>
#include <numeric>

#include "farheap/hash_map.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using Numbers = Vector<std::uint64_t>;

static_assert(std::ranges::random_access_range<Numbers> && std::ranges::sized_range<const Numbers>);
static_assert(!std::sortable<Vector<std::string>::iterator>);

struct Trip {
  std::uint64_t metres = 0;
  std::array<char, 120> notes{};

  bool operator<(const Trip& other) const { return metres < other.metres; }
};

class VectorTest : public SmallHeapTest {
 protected:
  static constexpr std::uint64_t kLarge = 3 * kSmallBudgetBytes / sizeof(std::uint64_t) + 5;

  Numbers counting(std::uint64_t size) {
    auto numbers = heap().root<Numbers>("numbers");
    numbers.resize(size);
    std::uint64_t next = 0;
    numbers.update_chunks([&](std::span<std::uint64_t> values) {
      for (std::uint64_t& value : values) value = next++;
    });
    return numbers;
  }
};

TEST_F(VectorTest, SortsWhenLargerThanTheBudget) {
  Dice dice(1);
  std::vector<Trip> model(100'000);
  for (Trip& trip : model) trip.metres = dice.below(1'000'000);
  auto trips = heap().root<Vector<Trip>>("trips");
  trips.append(model);

  trips.rearrange([](auto all) { std::sort(all.begin(), all.end()); });
  std::sort(model.begin(), model.end());
  EXPECT_TRUE(std::ranges::equal(std::as_const(trips), model, {}, &Trip::metres, &Trip::metres));
  EXPECT_EQ(std::ranges::lower_bound(trips, 500'000U, {}, &Trip::metres) - trips.begin(),
            std::ranges::lower_bound(model, 500'000U, {}, &Trip::metres) - model.begin());
  EXPECT_EQ(trips[77].load(&Trip::metres), model[77].metres);
}

TEST_F(VectorTest, ItsOwnSortHandlesAnyOrderAndRepeats) {
  Dice dice(2);
  auto numbers = heap().temporary<Numbers>();
  const auto check = [&](std::uint64_t size, const std::function<std::uint64_t()>& next) {
    std::vector<std::uint64_t> model(size);
    std::ranges::generate(model, next);
    numbers.clear();
    numbers.append(model);
    numbers.sort(std::greater());
    std::ranges::sort(model, std::greater());
    EXPECT_TRUE(std::ranges::equal(numbers.scan(), model)) << size;
  };
  for (const std::uint64_t size : {0UL, 1UL, 5000UL, kLarge / 2}) check(size, std::ref(dice));
  std::uint64_t counter = 0;
  check(400'001, [&] { return ++counter; });
  check(400'002, [&] { return --counter; });
  check(400'003, [&] { return dice.below(3); });
  check(400'004, [] { return 7; });
}

TEST_F(VectorTest, WorksWithAlgorithmsAndViews) {
  std::size_t distinct = 0;
  const auto rearrange = [&](auto& values) {
    std::iota(values.begin(), values.end(), 0);
    std::shuffle(values.begin(), values.end(), std::mt19937(1));
    std::rotate(values.begin(), values.begin() + 4321, values.end());
    std::partial_sort(values.begin(), values.begin() + 1000, values.begin() + 3000);
    std::ranges::sort(values.begin() + 5000, values.end(), std::greater());
    std::ranges::reverse(values);
    std::ranges::transform(values, values.begin(), [](std::uint64_t value) { return value / 3; });
    distinct = std::unique(values.begin(), values.end()) - values.begin();
    const auto some = values | std::views::drop(10) | std::views::take(10);
    for (auto at = some.begin(); at != some.end(); ++at) *at += 5;  // NOLINT(*-loop-convert)
    ++values[0];
  };
  std::vector<std::uint64_t> model(10'000);
  Numbers numbers = counting(model.size());
  rearrange(model);
  model.resize(distinct);
  numbers.rearrange(rearrange);
  numbers.resize(distinct);
  EXPECT_TRUE(std::ranges::equal(numbers, model));

  auto words = heap().temporary<Vector<std::string>>();
  words.append({"pear", "", "fig", "apple"});
  words.rearrange([](auto all) { std::sort(all.begin(), all.end()); });
  EXPECT_TRUE(std::ranges::equal(words, std::array<std::string, 4>{"", "apple", "fig", "pear"}));
  EXPECT_TRUE(words[1] == "apple" && words[1] < words[2]);
}

TEST_F(VectorTest, SpansCoverARangeAndHoldNoPin) {
  Numbers numbers = counting(kLarge);
  std::uint64_t next = 1000;
  numbers.for_each_chunk({next, kLarge}, [&](std::span<const std::uint64_t> values) {
    EXPECT_LE(values.size(), Numbers::kChunkElements);
    EXPECT_EQ(values.front(), next);
    EXPECT_EQ(values.back(), (next += values.size()) - 1);
    if (next != kLarge) return;
    numbers.push_back(kLarge);
    heap().flush();
  });
  EXPECT_EQ(numbers.size(), kLarge + 1);

  std::vector<std::uint64_t> run(10'000, 7);
  numbers.write(4090, run);
  numbers.read(4089, run);
  EXPECT_EQ(run.front(), 4089U);
  EXPECT_EQ(std::ranges::count(run, 7U), 9999);
  EXPECT_THROW(numbers.read(kLarge - 100, run), std::out_of_range);
  EXPECT_THROW(numbers.write(UINT64_MAX - 5, run), std::out_of_range);
  EXPECT_THROW(numbers[UINT64_MAX] = 1, std::out_of_range);
}

TEST_F(VectorTest, PrefetchesWithoutHintsAndFetchesEachChunkAboutOnce) {
  counting(kLarge);
  close_heap();
  auto numbers = heap().root<Numbers>("numbers");
  for (std::uint64_t i = 0; i < 8 * Numbers::kChunkElements; ++i) ASSERT_EQ(numbers[i].load(), i);
  // Nothing but a prefetch can bring this in.
  while (!numbers.is_local(8 * Numbers::kChunkElements)) yield();

  const std::uint64_t before = heap().stats().total.misses;
  EXPECT_EQ(std::accumulate(numbers.rbegin(), numbers.rend(), 0UL), kLarge * (kLarge - 1) / 2);
  EXPECT_LE(heap().stats().total.misses - before, kLarge / Numbers::kChunkElements * 11 / 10);
}

TEST_F(VectorTest, AScanLeavesTheHotSetResident) {
  const Numbers numbers = counting(kLarge);
  auto hot = heap().root<HashMap<std::uint64_t, std::string>>("hot");
  constexpr std::uint64_t kHotKeys = 2000;
  for (std::uint64_t key = 0; key < kHotKeys; ++key) hot.put(key, pattern(key, 1000));
  for (std::uint64_t i = 0; i < 3 * kHotKeys; ++i) EXPECT_TRUE(hot.contains(i % kHotKeys));
  heap().flush();
  for (int pass = 0; pass < 2; ++pass) EXPECT_EQ(std::ranges::max(numbers.scan()), kLarge - 1);
  std::uint64_t resident = 0;
  for (std::uint64_t key = 0; key < kHotKeys; ++key) resident += hot.ref(key).is_local() ? 1 : 0;
  EXPECT_GE(resident, kHotKeys * 9 / 10);
}

TEST_F(VectorTest, ThreadsAppendUpdateAndReadAtOnce) {
  constexpr unsigned kThreads = 4;
  constexpr std::uint64_t kEach = 100'000;
  Numbers numbers = counting(1);
  on_threads(kThreads, [&](unsigned thread) {
    for (std::uint64_t i = 1; i <= kEach; ++i) {
      numbers.push_back(i * kThreads + thread);
      if (i % 10 != 0) continue;
      const std::uint64_t counted = ++numbers[0];
      ASSERT_GE(numbers.at(0), counted);
      ASSERT_NE(numbers.back().load(), 0U);
      if (i % 30'000 == 0) heap().flush();
    }
  });
  EXPECT_EQ(numbers[0].load(), kThreads * kEach / 10);
  std::array<std::uint64_t, kThreads> seen{};
  for (const std::uint64_t value : numbers | std::views::drop(1)) {
    ASSERT_EQ(value / kThreads, ++seen[value % kThreads]);
  }
  EXPECT_EQ(numbers.size(), kThreads * kEach + 1);
}

// The reader holds a copy of the last line, whose next slot is empty, and asks for just that slot.
TEST_F(VectorTest, AnElementIsNeverSeenBeforeItsValue) {
  constexpr std::uint64_t kSize = 300'000;
  Numbers numbers = counting(1);
  const std::jthread writer([&] {
    for (std::uint64_t value = 1; value < kSize; ++value) numbers.append({value});
  });
  auto& sequence = *detail::SharedState::of<detail::ChunkedSequence>(
      numbers.space(), detail::kPackingOf<std::uint64_t>, std::uint64_t{0});
  for (std::uint64_t next = 1; next < kSize; next = numbers.size()) {
    for (int i = 0; i < 2; ++i) ASSERT_EQ(numbers.at(next - 1), next - 1);
    for (int spins = 0; spins < 1000; ++spins) {
      if (!sequence.is_in_newest_line<detail::kPackingOf<std::uint64_t>>(next)) continue;
      const std::size_t offset = detail::kPackingOf<std::uint64_t>.line_offset(next);
      ASSERT_EQ(Stored<std::uint64_t>::load({detail::newest_line.bytes + offset, 8}), next);
    }
  }
}

TEST_F(VectorTest, HandlesShareStateAndThrowOnceTheHeapHasClosed) {
  Numbers numbers = counting(10);
  heap().root<Numbers>("numbers").push_back(10);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(numbers[10].load(), 10U);
  numbers.push_back(11);
  EXPECT_THROW(heap().root<Vector<std::int64_t>>("numbers"), TypeMismatch);
  close_heap();
  EXPECT_THROW(numbers.push_back(12), UsageError);
  EXPECT_THROW(numbers.at(10), UsageError);
  EXPECT_EQ(heap().root<Numbers>("numbers").back().load(), 11U);
}

}  // namespace
}  // namespace farheap::testing
