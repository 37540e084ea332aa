// After SIGKILL, a list is in order both ways, and has every element that lasted since the flush.
#include <map>
#include <set>

#include "containers/crash_test.hpp"
#include "farheap/list.hpp"

namespace farheap::testing::list_crash {
namespace {

constexpr std::uint64_t kFlushPeriod = 3000;
constexpr std::uint64_t kRanks = 8000;

// The list is kept sorted by rank.
struct Element {
  std::uint64_t rank = 0;
  std::array<char, 4000> padding{};
};

// Each step adds the rank if it is absent, and else erases it. Runs of neighbours make the links of
// one node change again and again between flushes.
class Script {
 public:
  explicit Script(std::uint64_t round) : dice_(round) {}
  std::uint64_t next() {
    rank_ = dice_.one_in(4) ? dice_.below(kRanks) : (rank_ + kRanks - 2 + dice_.below(5)) % kRanks;
    return rank_;
  }

 private:
  Dice dice_;
  std::uint64_t rank_ = 0;
};

void play(Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto list = heap.root<List<Element>>("list");
  std::map<std::uint64_t, List<Element>::iterator> places{{kRanks, list.end()}};
  for (auto at = list.begin(); at != list.end(); ++at) places.emplace((*at).rank, at);
  Script script(round);
  run_until_killed(heap, progress, kFlushPeriod, [&](std::uint64_t) {
    const std::uint64_t rank = script.next();
    const auto place = places.lower_bound(rank);
    if (place->first == rank) {
      list.erase(places.extract(place).mapped());
    } else {
      places.emplace(rank, list.insert(place->second, {rank}));
    }
  });
}
const VictimRole kList("list", play);

using ListCrashTest = CrashTest;

TEST_F(ListCrashTest, KeepsOrderAndEveryLastingElement) {
  std::set<std::uint64_t> flushed;
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    SCOPED_TRACE(round);
    const Crash end = crash(kList, round, kFlushPeriod);
    Script script(round);
    std::set<std::uint64_t> uncertain;
    for (std::uint64_t step = 1; step <= end.started; ++step) {
      const std::uint64_t rank = script.next();
      if (step > end.flushed) {
        uncertain.insert(rank);
      } else if (flushed.erase(rank) == 0) {
        flushed.insert(rank);
      }
    }

    const auto list = heap().root<List<Element>>("list");
    std::vector<std::uint64_t> ranks;
    for (const Element& element : list) ranks.push_back(element.rank);
    ASSERT_EQ(list.size(), ranks.size());
    ASSERT_EQ(std::ranges::adjacent_find(ranks, std::greater_equal()), ranks.end());
    ASSERT_TRUE(std::ranges::equal(list | std::views::reverse, ranks | std::views::reverse, {},
                                   &Element::rank));
    const std::set found(ranks.begin(), ranks.end());
    for (std::uint64_t rank = 0; rank < kRanks; ++rank) {
      ASSERT_TRUE(uncertain.contains(rank) || found.contains(rank) == flushed.contains(rank))
          << rank;
    }
    heap().flush();
    // No node has leaked: the other two are the end and the summary.
    ASSERT_EQ(list.space().count(), list.size() + 2);
    flushed = found;
  }
}

}  // namespace
}  // namespace farheap::testing::list_crash
