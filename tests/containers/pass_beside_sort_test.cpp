// A loop beside another thread's sort sees each element once, or throws.
#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/group.hpp"
#include "farheap/remote.hpp"
#include "farheap/task.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::pass_beside_sort {
namespace {

using Numbers = Vector<std::int64_t>;
using See = std::function<void(std::int64_t)>;
constexpr std::int64_t kCount = 100'000;

enum Way : std::uint8_t { kScan, kIterators, kChunks, kQuery };

class PassBesideSortTest : public SmallHeapTest, public ::testing::WithParamInterface<Way> {
 protected:
  Numbers filled() {
    auto numbers = heap().root<Numbers>("numbers");
    for (std::int64_t i = 0; i < kCount; ++i) numbers.push_back(i);
    return numbers;
  }
  static void pass(const Numbers& numbers, const See& see) {
    if (GetParam() == kScan) {
      for (const std::int64_t number : numbers.scan()) see(number);
    } else if (GetParam() == kIterators) {
      for (const std::int64_t number : numbers) see(number);
    } else if (GetParam() == kChunks) {
      numbers.for_each_chunk([&](auto chunk) { std::ranges::for_each(chunk, see); });
    } else {
      view_of(numbers, field<std::int64_t>("n"))
          .with_options({.placement = Placement::kLocal, .threads = 1})
          .for_each_batch([&](const Batch& batch) { std::ranges::for_each(batch["n"].ints, see); });
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, PassBesideSortTest,
                         ::testing::Values(kScan, kIterators, kChunks, kQuery));

TEST_P(PassBesideSortTest, WaitsForOneThatIsMovingElements) {
  Numbers numbers = filled();
  std::atomic<bool> may_go_on = false;
  const PauseAction waits("sequence.pass_waits", [&] { may_go_on = true; });
  std::int64_t sum = 0;
  std::jthread reader;
  numbers.rearrange([&] {
    numbers.store(0, kCount - 1);
    reader = std::jthread([&] {
      pass(numbers, [&](std::int64_t number) { sum += number; });
      may_go_on = true;
    });
    wait_until([&] { return may_go_on.load(); });
    numbers.store(kCount - 1, 0);
  });
  reader.join();
  EXPECT_EQ(sum, kCount * (kCount - 1) / 2);
}

TEST_P(PassBesideSortTest, LetsGoOfItsGroupsObjectsWhileItWaits) {
  Numbers numbers = filled();
  const auto weight = heap().make<int>(1);
  std::atomic<bool> is_waiting = false;
  const PauseAction waits("sequence.pass_waits", [&] { is_waiting = true; });
  std::jthread reader;
  numbers.rearrange([&] {
    reader = std::jthread([&] {
      heap().atomically([&](Group& group) {
        group.store(weight, 2);
        pass(numbers, [](std::int64_t) {});
      });
    });
    wait_until([&] { return is_waiting.load(); });
    EXPECT_EQ(weight.load(), 1);
  });
  reader.join();
  EXPECT_EQ(weight.load(), 2);
}

TEST_P(PassBesideSortTest, ThrowsIfOneOvertakesIt) {
  Numbers numbers = filled();
  bool is_first = true;
  const auto sort_once = [&](std::int64_t) {
    if (std::exchange(is_first, false)) on_new_thread([&] { numbers.sort(std::greater()); });
  };
  EXPECT_THROW(pass(numbers, sort_once), UsageError);
}

TEST_P(PassBesideSortTest, DoesNotWaitForOneThatIsSavingItsCopy) {
  Numbers numbers = filled();
  PauseGate saving("undo.recorded");
  const std::jthread sorter([&] { numbers.sort(std::greater()); });
  saving.wait_until_reached();
  std::int64_t next = 0;
  pass(numbers, [&](std::int64_t number) { next += number == next ? 1 : 0; });
  saving.release();
  EXPECT_EQ(next, kCount);
}

// The elements make several runs, and only the last merge compares those of the first two.
TEST_P(PassBesideSortTest, MayHoldAGuardThatTheComparisonNeeds) {
  constexpr std::int64_t kMany = 200'000;
  auto numbers = heap().root<Numbers>("numbers");
  for (std::int64_t i = 0; i < kMany; ++i) numbers.push_back(i);
  const auto total = heap().make<std::int64_t>(0);
  std::jthread reader;
  numbers.sort([&](std::int64_t a, std::int64_t b) {
    if (!reader.joinable() && std::max(a, b) == kMany - 1 && std::min(a, b) < 131'072) {
      std::atomic<bool> is_held = false;
      reader = std::jthread([&] {
        auto guard = total.write();
        is_held = true;
        EXPECT_NO_THROW(pass(numbers, [&](std::int64_t number) { *guard += number; }));
      });
      wait_until([&] { return is_held.load(); });
      EXPECT_EQ(total.load(), kMany * (kMany - 1) / 2);
    }
    return a > b;
  });
  EXPECT_TRUE(reader.joinable());
  EXPECT_EQ(numbers.at(0), kMany - 1);
}

using KnownBugOfPasses = PoolTest;

// Expected to fail: journal/bugs/loop-under-a-guard-waits-for-a-sort.md.
TEST_F(KnownBugOfPasses, OneUnderAGuardThatARearrangementNeedsTimesOut) {
  Heap heap = Heap::open("test", {.timeout = std::chrono::seconds(2)});
  auto numbers = heap.temporary<Numbers>();
  numbers.append({1, 2});
  const auto total = heap.make<std::int64_t>(0);
  std::atomic<bool> is_held = false;
  std::jthread reader;
  numbers.rearrange([&] {
    reader = std::jthread([&] {
      const auto guard = total.write();
      is_held = true;
      EXPECT_THROW(numbers.for_each_chunk([](auto /*chunk*/) {}), Unavailable);
    });
    wait_until([&] { return is_held.load(); });
    EXPECT_EQ(total.load(), 0);
  });
}

using OwnSortTest = SmallHeapTest;

TEST_F(OwnSortTest, LeavesIteratorsValid) {
  auto numbers = heap().root<Numbers>("numbers");
  numbers.append({2, 3, 1});
  on_new_thread([&] { numbers.sort(); });
  const auto first = numbers.cbegin();
  numbers.sort();
  numbers.sort(std::greater());
  EXPECT_EQ(*first, 3);
  on_new_thread([&] { numbers.sort(); });
  numbers.sort();
  EXPECT_THROW(*first, UsageError);
}

}  // namespace
}  // namespace farheap::testing::pass_beside_sort
