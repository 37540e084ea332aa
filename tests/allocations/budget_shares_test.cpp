// Neither the index nor the rings of pipelines keep the budget from objects.
#include <cstdint>
#include <deque>
#include <string>

#include "base/units.hpp"
#include "farheap/farheap.hpp"
#include "runtime/pipeline/circle.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using BudgetSharesTest = SmallHeapTest;

TEST_F(BudgetSharesTest, TheIndexShrinksForASavedLargeValue) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "a sanitizer makes eviction too slow for one read's patience";
#endif
  auto files = heap().root<HashMap<int, std::string>>("files");
  auto counts = heap().root<HashMap<std::uint64_t, std::uint64_t>>("counts");
  std::string largest = pattern(1, kSmallBudgetBytes);
  while (!files.contains(1)) {
    try {
      files.put(1, largest);
    } catch (const BudgetExceeded&) {
      largest.resize(largest.size() - (128 * kKiB));
    }
  }
  files.ref(1).evict();
  for (std::uint64_t key = 0; key < 200'000; ++key) counts.put(key, key);
  heap().flush();
  EXPECT_TRUE(files.get(1) == largest);
}

TEST_F(BudgetSharesTest, RingsBetweenPipelinesTakeAnEighthAtMost) {
  using runtime::Circle;
  const detail::VisitorCalls calls{};
  const auto open_all = [&] {
    std::deque<Circle::Membership> members;
    for (std::uint32_t thread = 0; thread < Circle::kMostMembers; ++thread) {
      members.emplace_back(heap().objects(), calls, nullptr, thread);
    }
    std::size_t rings = 0;
    for (const Circle::Membership& from : members) {
      for (const Circle::Membership& to : members) {
        if (&from != &to && from.circle().try_open_ring(from.index(), to.index())) ++rings;
      }
    }
    return rings;
  };
  constexpr std::size_t kMostRings = kSmallBudgetBytes / 8 / sizeof(runtime::VisitRing);
  EXPECT_EQ(open_all(), kMostRings);
  EXPECT_EQ(open_all(), kMostRings) << "a circle that ends gives its share back";
}

}  // namespace
}  // namespace farheap::testing
