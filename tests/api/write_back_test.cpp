// Calls that need some objects saved leave the others dirty.
#include <chrono>
#include <thread>

#include "base/units.hpp"
#include "farheap/hash_map.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;

class WriteBackTest : public PoolTest {
 protected:
  using Map = HashMap<std::uint64_t, std::string>;

  static Heap open() {
    return Heap::open("test", {.runtime = Runtime({.budget_bytes = 128 * kMiB})});
  }
  static void fill(Map& map, std::uint64_t first, std::uint64_t count, std::size_t bytes) {
    for (std::uint64_t key = first; key < first + count; ++key) map.put(key, pattern(key, bytes));
  }
  static std::uint64_t write_backs_of(const Map& map) {
    return runtime::core_of(map.space()).stats().write_backs;
  }
};

TEST_F(WriteBackTest, CountingAndIteratingSaveNothingOfOtherContainers) {
  open().root<Map>("asked").put(0, "in the pool");
  Heap heap = open();
  Map other = heap.root<Map>("other");
  Map asked = heap.root<Map>("asked");
  fill(other, 0, 10'000, 100);
  // The second has too many for the list of dirty keys.
  std::uint64_t size = 1;
  for (const std::uint64_t more : {3, 30'000, 3}) {
    fill(asked, size, more, 10);
    size += more;
    EXPECT_EQ(asked.size(), size);
    asked.erase(--size);
    std::uint64_t seen = 0;
    for ([[maybe_unused]] const auto& pair : asked) ++seen;
    EXPECT_EQ(seen, size);
  }
  EXPECT_EQ(write_backs_of(other), 0U);
}

TEST_F(WriteBackTest, ACountLeavesOutAnErasureThatWaitsForABarrier) {
  open().root<Map>("asked").space().put("key", "value");
  Heap heap = open();
  const ObjectSpace space = heap.root<Map>("asked").space();
  space.erase_last("key");
  EXPECT_EQ(space.count(), 0U);
}

TEST_F(WriteBackTest, AFreeStartsABarrierOnlyOnceOtherWriteBacksDwarfIt) {
  constexpr std::uint64_t kHotKeys = 4'000;
  constexpr std::size_t kValueBytes = 4 * kKiB;
  Heap heap = open();
  Map hot = heap.root<Map>("hot");
  const Ptr<std::uint64_t> freed = heap.make<std::uint64_t>(std::uint64_t{1});
  heap.flush();
  fill(hot, 0, kHotKeys, kValueBytes);
  // A barrier also starts after a second for each dirty MiB, which a slow machine can reach first.
  const auto due = std::chrono::steady_clock::now() + 1s * (kHotKeys * kValueBytes / kMiB);
  freed.free();
  std::this_thread::sleep_for(500ms);
  EXPECT_EQ(write_backs_of(hot), 0U);

  const ObjectSpace busy = heap.root<Map>("busy").space();
  const std::string value(kValueBytes, 'v');
  std::uint64_t others = 0;
  for (; write_backs_of(hot) == 0; ++others) busy.put_first("key", value);
  EXPECT_TRUE(others >= 5 * kHotKeys || std::chrono::steady_clock::now() >= due) << others;
}

TEST_F(WriteBackTest, HeldErasuresAreChargedToTheBudget) {
  runtime::Arena arena(kSmallBudgetBytes);
  const std::int64_t room = arena.room();
  runtime::HeldErasures held(arena);
  for (std::uint32_t i = 0; i < 1000; ++i) held.add({nullptr, std::string(500, 'k'), i}, i);
  EXPECT_LE(arena.room(), room - (1000 * 500));
  held.take();
  EXPECT_EQ(arena.room(), room);
}

}  // namespace
}  // namespace farheap::testing
