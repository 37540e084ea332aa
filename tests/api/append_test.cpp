// Strings and vectors that grow in place.
#include <array>
#include <string>
#include <vector>

#include "base/units.hpp"
#include "farheap/hash_map.hpp"
#include "support/as_named.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using GrowingValueTest = SmallHeapTest;

TEST_F(GrowingValueTest, AppendsFromManyThreadsAreAllKeptInOrder) {
  constexpr unsigned kThreads = 4;
  constexpr std::uint32_t kEach = 5'000;
  using Lists = HashMap<int, std::vector<std::uint32_t>>;
  auto lists = heap().root<Lists>("lists");
  on_threads(kThreads, [&](std::uint32_t thread) {
    for (std::uint32_t i = 0; i < kEach; ++i) {
      lists.append(1, std::array{thread, i});
      if (i % 1'000 == 0) lists.ref(1).evict();
    }
  });
  close_heap();
  const std::vector<std::uint32_t> list = heap().root<Lists>("lists").get(1).value();
  ASSERT_EQ(list.size(), 2 * kThreads * kEach);
  std::array<std::uint32_t, kThreads> next{};
  for (std::size_t at = 0; at < list.size(); at += 2) ASSERT_EQ(list[at + 1], next.at(list[at])++);
}

TEST_F(GrowingValueTest, AValueCanTakeAPartOfItself) {
  const Ptr<std::string> text = heap().make<std::string>("abc");
  std::string model = "abc";
  while (model.size() < 500'000) {
    auto guard = text.write();
    guard.append({(*guard).data() + 1, (*guard).size() - 1});
    model += model.substr(1);
  }
  EXPECT_EQ(text.load(), model);
}

TEST_F(GrowingValueTest, AnAppendThatThrowsChangesNothing) {
  const Ptr<std::string> text = heap().make<std::string>("abc");
  EXPECT_THROW(text.append(std::string(kMaxObjectBytes, 'x')), InvalidArgument);
  text.append("");
  EXPECT_EQ(text.load(), "abc");
  {
    const auto writing = text.write();
    EXPECT_THROW(text.append("d"), UsageError);
  }
  {
    const auto reading = text.read();
    text.append(*reading);
    EXPECT_EQ(*reading, "abc");
  }
  EXPECT_EQ(text.load(), "abcabc");
  text.free();
  EXPECT_THROW(text.append("d"), NotFound);
}

TEST_F(GrowingValueTest, ALargeValueSeldomMoves) {
  for (const auto& [budget_bytes, start_bytes] :
       {std::pair(kSmallBudgetBytes, 900 * kKiB), {600 * kMiB, kMaxObjectBytes - (100 * kKiB)}}) {
    Heap large = Heap::open("large", {.runtime = Runtime({.budget_bytes = budget_bytes})});
    const Ptr<std::string> text = large.make<std::string>(start_bytes, 'x');
    const std::string piece = pattern(1, kKiB);
    const char* place = nullptr;
    int moves = 0;
    for (int i = 0; i < 100; ++i) {
      text.append(piece);
      const char* now = as_named(text.read())->data();
      moves += std::exchange(place, now) != now ? 1 : 0;
    }
    EXPECT_LE(moves, 10);
    text.evict();
    EXPECT_EQ(as_named(text.read())->size(), start_bytes + (100 * kKiB));
    EXPECT_TRUE(as_named(text.read())->ends_with(piece + piece));
    large.destroy();
  }
}

}  // namespace
}  // namespace farheap::testing
