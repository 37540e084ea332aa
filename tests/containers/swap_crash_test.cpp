// A crash never leaves half a swap.
#include <algorithm>
#include <atomic>
#include <cstdint>
#include <numeric>
#include <string>
#include <thread>
#include <vector>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "farheap/list.hpp"
#include "farheap/task.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::swap_crash {
namespace {

using Numbers = Vector<std::uint64_t>;
using Chain = List<std::uint64_t>;
using Texts = Vector<std::string>;

constexpr std::uint64_t kFlushed = 10'000;
constexpr std::size_t kTooLargeForAGroup = kSmallBudgetBytes / 8;

std::string text_of(std::uint64_t number) {
  return pattern(number, number < 2 ? 10 + number : kTooLargeForAGroup);
}

enum Kind : std::uint8_t {
  kTwoChunks,
  kUnflushedElement,
  kTwoVectors,
  kNewNode,
  kTexts,
  kLargeTexts
};

// Each swaps, and has one half saved.
const VictimRole kSwapper("swapper", [](Progress& progress, std::uint64_t kind) {
  Heap heap = open_small_heap();
  auto numbers = heap.root<Numbers>("numbers");
  auto others = heap.root<Numbers>("others");
  auto chain = heap.root<Chain>("chain");
  auto texts = heap.root<Texts>("texts");
  for (std::uint64_t i = 0; i < kFlushed; ++i) numbers.push_back(i);
  others.push_back(kFlushed);
  for (std::uint64_t i = 0; i < 4; ++i) chain.push_back(i), texts.push_back(text_of(i));
  heap.flush();
  if (kind == kNewNode) {
    chain.push_back(4);
    swap(chain.front(), chain.back());
    chain.evict(chain.begin());
  } else if (kind >= kTexts) {
    const std::uint64_t first = kind == kTexts ? 0 : 2;
    swap(texts[first], texts[first + 1]);
    texts.evict(first);
  } else {
    if (kind == kUnflushedElement) numbers.push_back(kFlushed + 1), numbers.push_back(kFlushed + 2);
    swap(numbers[0], (kind == kTwoVectors ? others : numbers).back());
    numbers.evict(0);
  }
  progress.started = 1;
  wait_until([] { return false; });
});

class SwapCrashTest : public SmallHeapTest, public ::testing::WithParamInterface<Kind> {};
INSTANTIATE_TEST_SUITE_P(, SwapCrashTest,
                         ::testing::Values(kTwoChunks, kUnflushedElement, kTwoVectors, kNewNode,
                                           kTexts, kLargeTexts));

TEST_P(SwapCrashTest, LosesNoFlushedElement) {
  Victim(kSwapper, GetParam()).kill_when([](const Progress& now) { return now.started == 1; });
  std::vector<std::uint64_t> found;
  const auto has_each_once = [&](std::uint64_t count) {
    std::vector<std::uint64_t> expected(std::max(count, found.size()));
    std::iota(expected.begin(), expected.end(), 0);
    std::ranges::sort(found);
    return found == expected;
  };
  for (const char* name : {"numbers", "others"}) {
    for (const std::uint64_t number : heap().root<Numbers>(name).scan()) found.push_back(number);
  }
  EXPECT_TRUE(has_each_once(kFlushed + 1));
  const auto chain = heap().root<Chain>("chain");
  found.assign(chain.begin(), chain.end());
  EXPECT_TRUE(has_each_once(4));
  const auto texts = heap().root<Texts>("texts");
  const std::vector<std::string> all(texts.begin(), texts.end());
  for (std::uint64_t i = 0; i < 4; ++i) EXPECT_EQ(std::ranges::count(all, text_of(i)), 1) << i;
}

using NewSwapTest = SmallHeapTest;

TEST_F(NewSwapTest, HoldsUpNoPushWhileItWaitsForAnotherElement) {
  auto texts = heap().root<Texts>("texts");
  texts.append({"a", "b", "c"});
  std::atomic<bool> is_waiting = false;
  const PauseAction waits("swap.chunk_is_held", [&] { is_waiting = true; });
  const std::uint64_t held = 1;  // By a pin, since a swap does not wait for an update.
  WritePin pin = texts.space().write(containers::bytes_of(held));
  std::jthread swapper([&] { swap(texts[0], texts[2]); });
  wait_until([&] { return is_waiting.load(); });
  on_new_thread([&] { texts.push_back("d"); });
  pin.reset();
  swapper.join();
  EXPECT_TRUE(texts.at(0) == "c" && texts.at(3) == "d");
}

using UnsafeSwapTest = SmallHeapTest;

TEST_F(UnsafeSwapTest, IsRefused) {
  Heap other = open_small_heap("other");
  auto here = heap().root<Texts>("here");
  auto beside = heap().root<Texts>("beside");
  auto there = other.root<Texts>("there");
  auto scratch = other.temporary<Texts>();
  here.push_back("here"), beside.push_back(text_of(2)), there.push_back("there"),
      scratch.push_back("scratch");
  EXPECT_THROW(swap(here[0], there[0]), UsageError);
  EXPECT_THROW(swap(here[0], beside[0]), InvalidArgument);
  swap(here[0], scratch[0]);
  EXPECT_TRUE(scratch.at(0) == "here");
}

}  // namespace
}  // namespace farheap::testing::swap_crash
