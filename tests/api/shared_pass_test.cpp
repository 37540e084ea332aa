// Containers that each need a pass over all that is dirty share one.
#include <atomic>
#include <latch>

#include "base/pause_point.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::shared_pass {
namespace {

using SharedPassTest = PoolTest;
using Map = HashMap<std::string, int>;

constexpr std::size_t kMaps = 8;
/// Their keys are more than a container lists.
constexpr std::size_t kKeys = 200;

std::string long_key(std::size_t number) { return std::string(900, 'k') + std::to_string(number); }

void wait_until_reaches(const std::atomic<std::size_t>& count, std::size_t least) {
  wait_until([&] { return count >= least; });
}

TEST_F(SharedPassTest, SavesAllThatWaitAndAGuardHoldsUpOnlyItsOwn) {
  // A map that was there before the opening is counted by the pool, and so saved first.
  Heap heap = open_small_heap();
  for (std::size_t map = 0; map < kMaps; ++map) heap.root<Map>(std::to_string(map)).put("old", 0);
  heap.close();
  heap = Heap::open("test", {.runtime = Runtime({.budget_bytes = 16 * kSmallBudgetBytes})});
  std::vector<Map> maps;
  while (maps.size() < kMaps) maps.push_back(heap.root<Map>(std::to_string(maps.size())));
  for (Map& map : maps) {
    for (std::size_t key = 0; key < kKeys; ++key) map.put(long_key(key), 0);
  }

  std::atomic<std::size_t> asking = 0;
  std::atomic<std::size_t> queued = 0;
  std::atomic<std::size_t> passes = 0;
  std::atomic<std::size_t> answered = 0;
  const PauseAction saving("container.saving", [&] { ++asking; });
  const PauseAction pass("containers.pass_due", [&] {
    ++passes;
    wait_until_reaches(queued, kMaps);
  });
  std::latch updating(1);
  const std::jthread updater([&] {
    maps.back().update(long_key(0), [&](int&) {
      updating.count_down();
      wait_until_reaches(answered, kMaps - 1);
    });
  });
  updating.wait();

  TaskGroup tasks;
  for (Map& map : maps) {
    tasks.spawn([&] {
      EXPECT_EQ(map.size(), kKeys + 1);
      ++answered;
    });
    wait_until_reaches(passes, 1);
  }
  // They run on this thread, so each that has asked has also queued.
  wait_until_reaches(asking, kMaps);
  queued = kMaps;
  tasks.wait();
  EXPECT_EQ(passes, 2);
}

}  // namespace
}  // namespace farheap::testing::shared_pass
