// A process writes twelve times its budget, flushes and is killed. Another reads it all back.
#include <unistd.h>

#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

using Values = HashMap<std::uint64_t, std::string>;
using Pointers = HashMap<std::uint64_t, Ptr<std::string>>;

// Each key has a value in a map and one behind a pointer, and together they fill this many bytes.
constexpr std::size_t kBytesPerKey = 4096;
constexpr std::uint64_t kKeysPerRound = 12 * kSmallBudgetBytes / kBytesPerKey;
constexpr std::uint64_t kRounds = 3;

std::string map_value(std::uint64_t key) { return pattern(key, key * 7919 % kBytesPerKey); }
std::string pointed_value(std::uint64_t key) {
  return pattern(~key, kBytesPerKey - key * 7919 % kBytesPerKey);
}

void write_round(Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto values = heap.root<Values>("values");
  auto pointers = heap.root<Pointers>("pointers");
  for (std::uint64_t key = round * kKeysPerRound; key < (round + 1) * kKeysPerRound; ++key) {
    values.put(key, map_value(key));
    pointers.put(key, heap.make<std::string>(pointed_value(key)));
  }
  if (heap.stats().committed_bytes > kSmallBudgetBytes) throw std::logic_error("over the budget");
  heap.flush();
  progress.flushed = 1;
  while (true) pause();  // With the heap still open.
}
const VictimRole kWriter("writer", write_round);

class ReattachTest : public SmallHeapTest {
  cluster::ClusterOptions pool_options() const override {
    return {.server = {.capacity_bytes = std::uint64_t{768} << 20}};
  }
};

TEST_F(ReattachTest, EverythingFlushedSurvivesThreeKills) {
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    Victim(kWriter, round).kill_when([](const Progress& progress) {
      return progress.flushed != 0;
    });

    const auto values = heap().root<Values>("values");
    const auto pointers = heap().root<Pointers>("pointers");
    const std::uint64_t keys = (round + 1) * kKeysPerRound;
    ASSERT_EQ(values.size(), keys);
    ASSERT_EQ(pointers.size(), keys);
    std::uint64_t right = 0;
    TaskGroup tasks;
    for (std::uint64_t key = 0; key < keys; ++key) {
      tasks.spawn([&, key] {
        const bool same = values.get(key) == map_value(key) &&
                          pointers.get(key).value().load() == pointed_value(key);
        right += same ? 1 : 0;
      });
      tasks.wait(32);
    }
    tasks.wait();
    ASSERT_EQ(right, keys);
    close_heap();
  }
}

}  // namespace
}  // namespace farheap::testing
