// A swap of two elements happens whole or not at all.
#include <numeric>

#include "base/pause_point.hpp"
#include "farheap/list.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::swaps {

struct Document {
  std::string text;
  UniqueField<std::uint64_t> extra;
};

namespace {

constexpr std::uint64_t kPairs = 6;

std::string text_of(std::uint64_t number) {
  return pattern(number, number % 2 == 0 ? 10 : 600'000);
}
std::string_view text_in(std::string_view text) { return text; }
std::string_view text_in(const Document& document) { return document.text; }

template <class Far>
class SwapTest : public SmallHeapTest {
 protected:
  using T = typename Far::value_type;

  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.capacity_bytes = 32U << 20}};  // So that no shard has room.
  }
  Far open() { return heap().template root<Far>("far"); }
  Far filled() {
    Far far = open();
    for (std::uint64_t i = 0; i < 2 * kPairs; ++i) {
      if constexpr (std::is_same_v<T, Document>) {
        far.push_back(Document{text_of(i), make_unique<std::uint64_t>(heap(), i)});
      } else {
        far.push_back(text_of(i));
      }
    }
    return far;
  }
  void expect_after_reopening(const std::vector<std::uint64_t>& numbers) {
    close_heap();
    const Far far = open();
    ASSERT_EQ(far.size(), numbers.size());
    auto number = numbers.begin();
    for (const T& element : far) {
      EXPECT_TRUE(text_in(element) == text_of(*number)) << *number;
      if constexpr (std::is_same_v<T, Document>) {
        EXPECT_EQ(element.extra.load(), *number);
      }
      ++number;
    }
  }
  /// Swaps each pair that it can, and returns the order that results.
  std::vector<std::uint64_t> swap_pairs(Far& far, int& refused) {
    std::vector<std::uint64_t> numbers;
    for (auto at = far.begin(); at != far.end(); std::advance(at, 2)) {
      const std::uint64_t first = numbers.size();
      try {
        if constexpr (std::ranges::random_access_range<Far>) {
          swap(far[first], far[first + 1]);
        } else {
          swap(far[at], far[std::next(at)]);
        }
        numbers.insert(numbers.end(), {first + 1, first});
      } catch (const PoolFull&) {
        numbers.insert(numbers.end(), {first, first + 1});
        ++refused;
      }
    }
    return numbers;
  }
};

using Swapped =
    ::testing::Types<Vector<std::string>, Vector<Document>, List<std::string>, List<Document>>;
TYPED_TEST_SUITE(SwapTest, Swapped);

TYPED_TEST(SwapTest, ExchangesRemoteElementsOfAnySize) {
  this->filled();
  this->close_heap();
  TypeParam far = this->open();
  int refused = 0;
  const std::vector<std::uint64_t> numbers = this->swap_pairs(far, refused);
  swap(far.front(), far.front());
  EXPECT_EQ(refused, 0);
  this->expect_after_reopening(numbers);
}

TYPED_TEST(SwapTest, ChangesNothingIfThePoolIsFull) {
  TypeParam far = this->filled();
  const auto fill = [&] {
    while (true) this->heap().template make<std::string>(std::string(10'000, 'y'));
  };
  EXPECT_THROW(fill(), PoolFull);
  this->heap().flush();
  int refused = 0;
  const std::vector<std::uint64_t> numbers = this->swap_pairs(far, refused);
  EXPECT_GT(refused, 0);
  this->expect_after_reopening(numbers);
}

class SwapBesideUpdateTest : public SmallHeapTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, SwapBesideUpdateTest, ::testing::Bool());

TEST_P(SwapBesideUpdateTest, HoldsNothingWhileItWaitsForANewestElement) {
  const bool is_root = GetParam();
  auto pushed = is_root ? heap().root<Vector<int>>("pushed") : heap().temporary<Vector<int>>();
  auto stored = heap().root<Vector<int>>("stored");
  for (Vector<int>* each : {&pushed, &stored}) each->append({5, 5});
  // A barrier would move the element into its chunk, so this one holds up any other.
  PauseGate last_barrier("flush.saved");
  std::jthread flusher([&] { heap().flush(); });
  last_barrier.wait_until_reached();
  pushed[0] = 0;
  stored[0] = 0;
  pushed.push_back(5);  // The first after a barrier goes straight to its chunk.
  pushed.push_back(1);
  PauseGate holds_chunk(is_root ? "swap.publishing" : "swap.pinned");
  std::jthread swapper([&] { swap(pushed[3], stored[1]); });
  holds_chunk.wait_until_reached();
  pushed[3].update([&](int& number) {
    holds_chunk.release();
    stored[0] = 7;
    ++number;
  });
  last_barrier.release();
  swapper.join();
  EXPECT_EQ(pushed.at(3), 5);
  EXPECT_EQ(stored.at(1), 2);
}

using SwapBetweenSequencesTest = SmallHeapTest;

TEST_F(SwapBetweenSequencesTest, EachHasItsOwnChunkSize) {
  constexpr std::size_t kElements = 10'000;
  std::vector<long> ours(kElements);
  std::vector<long> theirs(kElements);
  std::iota(ours.begin(), ours.end(), 0);
  std::iota(theirs.begin(), theirs.end(), kElements);
  const auto small = [this] { return heap().root<Vector<long, 512>>("small"); };
  const auto large = [this] { return heap().root<Vector<long>>("large"); };
  small().append(ours);
  large().append(theirs);
  for (const long newest : {-1, -2, -3}) {  // These are staged.
    small().push_back(ours.emplace_back(newest));
    large().push_back(theirs.emplace_back(10 * newest));
  }
  for (const std::size_t i : {kElements + 1, std::size_t{70}, std::size_t{4200}}) {
    swap(small()[i], large()[i + 1]);
    std::swap(ours[i], theirs[i + 1]);
  }
  close_heap();
  EXPECT_TRUE(std::ranges::equal(small(), ours));
  EXPECT_TRUE(std::ranges::equal(large(), theirs));
}

TEST_F(SwapBetweenSequencesTest, NoneWithAnotherRootInsideARearrange) {
  auto first = heap().root<Vector<int>>("first");
  auto second = heap().root<Vector<int>>("second");
  auto scratch = heap().temporary<Vector<int>>();
  first.push_back(1), second.push_back(2), scratch.push_back(3);
  EXPECT_THROW(first.rearrange([&] { swap(first[0], second[0]); }), UsageError);
  EXPECT_THROW(second.rearrange([&] { swap(first[0], second[0]); }), UsageError);
  EXPECT_THROW(scratch.rearrange([&] { swap(scratch[0], second[0]); }), UsageError);
  first.rearrange([&] { swap(first[0], scratch[0]); });
  EXPECT_EQ(std::vector({first[0].load(), second[0].load(), scratch[0].load()}),
            std::vector({3, 2, 1}));
}

using SwapInUpdateTest = SmallHeapTest;

TEST_F(SwapInUpdateTest, MovesUnflushedElementsOfAnySequence) {
  auto texts = heap().root<Vector<std::string>>("texts");
  texts.append({"a", "b", "c"});
  texts.update(0, [&](std::string& text) { swap(texts[1], texts[2]), text = "x"; });
  auto list = heap().root<List<int>>("list");
  for (const int number : {1, 2, 3}) list.push_back(number);
  list.update(std::next(list.begin()), [&](int& own) { swap(list.front(), list.back()), own = 0; });
  auto numbers = heap().root<Vector<int, 64>>("numbers");
  for (const int updated : {99, 180}) {  // The first is staged.
    const auto first = static_cast<int>(numbers.size());
    for (int i = first; i < first + 100; ++i) numbers.push_back(i);
    numbers.update(updated, [&](int& own) { swap(numbers[first], numbers[first + 40]), own = 0; });
  }
  close_heap();
  EXPECT_TRUE(std::ranges::equal(heap().root<Vector<std::string>>("texts"),
                                 std::vector<std::string>{"x", "c", "b"}));
  EXPECT_TRUE(std::ranges::equal(heap().root<List<int>>("list"), std::vector{3, 0, 1}));
  numbers = heap().root<Vector<int, 64>>("numbers");
  for (const auto& [index, number] : {std::pair{0, 40}, {140, 100}, {99, 0}, {180, 0}, {199, 199}})
    EXPECT_EQ(numbers.at(index), number);
}

TEST_F(SwapInUpdateTest, WaitsNeitherForAnotherUpdateNorForAPopBehindThat) {
  auto texts = heap().root<Vector<std::string>>("texts");
  texts.append({"a", "b", "c", "d"});
  std::jthread popper;
  texts.update(3, [&](std::string& last) {
    popper = std::jthread([&] { EXPECT_EQ(texts.pop_back(), "y"); });
    std::this_thread::sleep_for(std::chrono::milliseconds(50));  // For it to take the lock.
    on_new_thread([&] {
      EXPECT_NO_THROW(texts.update(0, [&](std::string& /*first*/) { swap(texts[1], texts[2]); }));
    });
    last = "y";
  });
  popper.join();
  EXPECT_TRUE(std::ranges::equal(texts, std::vector<std::string>{"a", "c", "b"}));
}

using LargeSwapTest = SmallHeapTest;

// The second is fetched into the reserve for read misses, and has no room to move out of it.
TEST_F(LargeSwapTest, EndsThoughTheBudgetHasNoRoomForAThirdCopy) {
  constexpr std::size_t kBytes = kSmallBudgetBytes * 5 / 16;
  auto texts = heap().root<Vector<std::string>>("texts");
  texts.append({pattern(0, kBytes), pattern(1, kBytes)});
  for (const int index : {0, 1}) texts.evict(index);
  swap(texts[0], texts[1]);
  close_heap();
  texts = heap().root<Vector<std::string>>("texts");
  EXPECT_TRUE(texts.at(0) == pattern(1, kBytes) && texts.at(1) == pattern(0, kBytes));
}

TEST_F(LargeSwapTest, AListsPopEndsThoughItsNodesDoNotFitTogether) {
  constexpr std::size_t kBytes = kSmallBudgetBytes * 5 / 16;
  auto texts = heap().root<List<std::string>>("texts");
  for (int i = 0; i < 4; ++i) texts.push_back(pattern(i, kBytes));
  heap().flush();
  int popped = 0;
  try {
    while (texts.pop_front()) ++popped;
  } catch (const BudgetExceeded&) {
    EXPECT_TRUE(texts.front().load() == pattern(popped, kBytes));
  }
  EXPECT_EQ(texts.size(), 4 - popped);
}

}  // namespace
}  // namespace farheap::testing::swaps
