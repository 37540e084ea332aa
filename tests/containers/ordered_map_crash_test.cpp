// After SIGKILL, an ordered map is one tree, and has every key that lasted since the flush.
#include <set>

#include "containers/crash_test.hpp"
#include "containers/tree/node.hpp"
#include "farheap/ordered_map.hpp"

namespace farheap::testing::ordered_map_crash {
namespace {

constexpr std::uint64_t kFlushPeriod = 12'000;
constexpr std::uint64_t kKeys = 24'000;
using Rows = OrderedMap<std::uint64_t, std::array<std::uint64_t, 80>>;

// Runs of neighbours are put or erased, so leaves and inner nodes keep splitting and merging.
class Script {
 public:
  struct Step {
    std::uint64_t key = 0;
    bool puts = true;
  };
  explicit Script(std::uint64_t round) : dice_(round) {}
  Step next() {
    if (dice_.one_in(200)) step_ = {dice_.below(kKeys), !dice_.one_in(3)};
    step_.key = (step_.key + 1 + dice_.below(2)) % kKeys;
    return step_;
  }

 private:
  Dice dice_;
  Step step_;
};

const VictimRole kOrderedMap("ordered-map", [](Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto map = heap.root<Rows>("map");
  Script script(round);
  run_until_killed(heap, progress, kFlushPeriod, [&](std::uint64_t) {
    const auto [key, puts] = script.next();
    puts ? map.put(key, {key}) : static_cast<void>(map.erase(key));
  });
});

// Every node but the root is the child of exactly one other.
void expect_no_leak(const Rows& map) {
  const detail::TreeShape shape;
  std::multiset<containers::NodeId> nodes;
  std::multiset<containers::NodeId> reached{containers::kRootNode};
  for (ObjectScan scan = map.space().scan(); scan.next();) {
    if (scan.key().size() != sizeof(containers::NodeId)) continue;
    nodes.insert(Stored<containers::NodeId>::load(scan.key()));
    const containers::Node node(scan.value(), shape);
    for (std::size_t i = 0; node.level() != 0 && i < node.count(); ++i)
      reached.insert(node.child(i));
  }
  EXPECT_TRUE(nodes.empty() || nodes == reached);
}

using OrderedMapCrashTest = CrashTest;

TEST_F(OrderedMapCrashTest, KeepsOneTreeAndEveryLastingKey) {
  std::set<std::uint64_t> flushed;
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    SCOPED_TRACE(round);
    const Crash end = crash(kOrderedMap, round, kFlushPeriod);
    Script script(round);
    std::set<std::uint64_t> uncertain;
    for (std::uint64_t step = 1; step <= end.started; ++step) {
      const auto [key, puts] = script.next();
      if (step <= end.flushed) {
        puts ? static_cast<void>(flushed.insert(key)) : static_cast<void>(flushed.erase(key));
      } else if (puts != flushed.contains(key)) {
        uncertain.insert(key);
      }
    }

    const auto map = heap().root<Rows>("map");
    std::vector<std::uint64_t> keys;
    for (const auto& [key, row] : map) {
      ASSERT_EQ(row[0], key);
      keys.push_back(key);
    }
    ASSERT_EQ(map.size(), keys.size());
    ASSERT_EQ(std::ranges::adjacent_find(keys, std::greater_equal()), keys.end());
    const std::set found(keys.begin(), keys.end());
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      ASSERT_TRUE(uncertain.contains(key) || found.contains(key) == flushed.contains(key)) << key;
      ASSERT_TRUE(key % 5 != 0 || map.contains(key) == found.contains(key)) << key;
    }
    expect_no_leak(map);
    flushed = found;
  }
}

}  // namespace
}  // namespace farheap::testing::ordered_map_crash
