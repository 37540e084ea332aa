// An exit while an update waits for another thread's long call.
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "farheap/detail/whole_call.hpp"
#include "farheap/hash_map.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

using ExitBesideLongCalls = SmallHeapTest;

const VictimRole kExitsBesideLongCall("exits-beside-long-call", [](Progress&, std::uint64_t) {
  Heap heap = open_small_heap();
  auto log = heap.root<HashMap<int, int>>("log");
  auto total = heap.root<int>("total");
  total.store(100);
  std::mutex turn;
  std::atomic<int> begun = 0;
  std::thread([&] {
    const detail::WholeCall call;
    const std::lock_guard lock(turn);
    log.put(0, 0);
    ++begun;
    auto& barrier = runtime::core_of(heap.objects()).heap().barrier();
    wait_until([&] { return barrier.guard_waits().is_held_up(); });
    log.put(1, 1);
  }).detach();
  wait_until([&] { return begun == 1; });
  std::thread([&] {
    const auto guard = total.write();
    ++begun;
    const std::lock_guard lock(turn);
  }).detach();
  wait_until([&] { return begun == 2; });
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(ExitBesideLongCalls, LetsOneEndThatAWriteWaitsFor) {
  EXPECT_EQ(Victim(kExitsBesideLongCall, 0).wait(), 0);
  EXPECT_EQ(heap().root<int>("total").load(), 100);
}

}  // namespace
}  // namespace farheap::testing
