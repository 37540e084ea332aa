// No copy that a container keeps for a scan, a span or a sort hides or undoes a finished write.
#include <future>
#include <numeric>

#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::private_copies {
namespace {

using namespace std::chrono_literals;
using Numbers = Vector<std::uint64_t>;

class PrivateCopyTest : public SmallHeapTest {
 protected:
  Numbers ones(std::uint64_t size) {
    auto numbers = heap().temporary<Numbers>();
    for (std::uint64_t i = 0; i < size; ++i) numbers.push_back(1);
    return numbers;
  }
};

TEST_F(PrivateCopyTest, AScanSeesWritesAheadOfIt) {
  for (const std::uint64_t size : {1000U, 20'000U}) {
    Numbers numbers = ones(size);
    std::uint64_t next = 1;
    for (const std::uint64_t& value : numbers.scan()) {
      if (next < size) numbers[next++] += value;
    }
    EXPECT_EQ(numbers.back().load(), size);
  }
}

TEST_F(PrivateCopyTest, AScanOfLargeElementsSeesAnotherThreadsWrites) {
  using Row = std::array<std::uint64_t, 100>;
  auto rows = heap().temporary<Vector<Row>>();
  rows.resize(100);
  std::uint64_t index = 0;
  for (const Row& row : rows.scan()) {
    ASSERT_EQ(row[0], index);
    if (++index < rows.size()) std::jthread([&] { rows[index] = Row{index}; }).join();
  }
  EXPECT_EQ(index, rows.size());
}

TEST_F(PrivateCopyTest, AScanSeesElementsThatWereRemovedOrReplaced) {
  auto queue = heap().temporary<Queue<int>>();
  queue.append({1, 2, 3, 4});
  auto scan = queue.scan();
  auto at = scan.begin();
  queue[0] = 10;
  EXPECT_EQ(*at, 10);
  queue.pop_back();
  queue.push_back(40);
  queue.pop_front();
  queue.pop_front();
  EXPECT_THROW(*++at, std::out_of_range);
  EXPECT_EQ(*++at, 3);
  EXPECT_EQ(*++at, 40);
  queue.pop_back();
  EXPECT_THROW(*at, std::out_of_range);
}

TEST_F(PrivateCopyTest, AMapsLoopSeesWritesAheadOfIt) {
  constexpr int kKeys = 300;
  auto map = heap().temporary<HashMap<int, int>>();
  for (int key = 0; key < kKeys; ++key) map.put(key, 0);
  int steps = 0;
  for (const auto& [seen, value] : map) {
    ASSERT_EQ(value, steps++) << seen;
    for (int key = 0; key < kKeys; ++key) map.put(key, steps);
    if (steps % 50 != 0) continue;
    heap().flush();
    for (int key = 0; key < kKeys; ++key) map.ref(key).evict();
  }
  EXPECT_EQ(steps, kKeys);
}

TEST_F(PrivateCopyTest, ASpanUndoesNoWriteOfAnElementThatItLeftAlone) {
  Numbers numbers = ones(1000);
  numbers.update_chunks([&](std::span<std::uint64_t> values) {
    values[0] = 7;
    std::jthread([&] { numbers[500] += 1; }).join();
    numbers[600] += 2;
  });
  EXPECT_EQ(numbers[0].load(), 7U);
  EXPECT_EQ(numbers[500].load(), 2U);
  EXPECT_EQ(numbers[600].load(), 3U);
}

TEST_F(PrivateCopyTest, ASpanThatWouldUndoAWriteThrows) {
  Numbers numbers = ones(1000);
  const auto change = [&](std::span<std::uint64_t> values) {
    values[0] = values[500] = 7;
    numbers[500] += 1;
  };
  EXPECT_THROW(numbers.update_chunks(change), UsageError);
  EXPECT_EQ(numbers[0].load(), 1U);
  EXPECT_EQ(numbers[500].load(), 2U);
}

TEST_F(PrivateCopyTest, SpansAndWritesOfTheSameElementsAllCount) {
  Numbers numbers = ones(2 * Numbers::kChunkElements);
  std::atomic<std::uint64_t> added = numbers.size();
  on_threads(3, [&](unsigned thread) {
    for (int pass = 0; pass < 300; ++pass) {
      if (thread == 0) {
        for (std::uint64_t i = 0; i < numbers.size(); i += 100, ++added) numbers[i] += 1;
        continue;
      }
      numbers.update_chunks([&](std::span<std::uint64_t> values) {
        for (std::uint64_t& value : values) ++value;
        added += values.size();
      });
    }
  });
  EXPECT_EQ(std::accumulate(numbers.cbegin(), numbers.cend(), std::uint64_t{0}), added);
}

TEST_F(PrivateCopyTest, RemovalLooksAgainAtAnElementThatWasWrittenMeanwhile) {
  auto list = heap().temporary<List<int>>();
  for (const int value : {1, -2, -3, 4}) list.push_back(value);
  const auto rescued = std::next(list.begin());
  const auto is_negative = [&](int value) {
    if (value == -2) std::jthread([&] { list[rescued] = 2; }).join();
    return value < 0;
  };
  EXPECT_EQ(list.remove_if(is_negative), 1U);
  EXPECT_TRUE(std::ranges::equal(list.scan(), std::array{1, 2, 4}));
}

TEST_F(PrivateCopyTest, WritesAndPopsWaitForASortInsteadOfBeingUndone) {
  auto numbers = heap().root<Queue<int>>("numbers");
  auto words = heap().root<Vector<std::string>>("words");
  numbers.append({4, 3, 2, 1});
  words.append({"c", "b", "a"});
  std::vector<std::future<void>> others;
  const auto less_with = [&](std::vector<std::function<void()>> calls) {
    return [&, calls](const auto& a, const auto& b) mutable {
      for (const auto& call : std::exchange(calls, {})) {
        others.push_back(std::async(std::launch::async, call));
        EXPECT_EQ(others.back().wait_for(50ms), std::future_status::timeout);
      }
      return a < b;
    };
  };
  numbers.sort(less_with({[&] { numbers[0] += 10; }, [&] { EXPECT_EQ(numbers.pop_back(), 4); }}));
  words.sort(less_with({[&] { words[0] = "longer"; }}));
  for (auto& other : others) other.get();
  EXPECT_TRUE(std::ranges::equal(numbers.scan(), std::array{11, 2, 3}));
  EXPECT_TRUE(std::ranges::equal(words, std::array<std::string, 3>{"longer", "b", "c"}));
}

}  // namespace
}  // namespace farheap::testing::private_copies
