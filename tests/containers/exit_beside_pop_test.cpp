// An exit saves every write that has returned, though another thread is marking an object.
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <thread>

#include "base/pause_point.hpp"
#include "farheap/queue.hpp"
#include "farheap/unique_ptr.hpp"
#include "runtime/interface/heap_gate.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::exit_beside_pop {
namespace {

using ExitBesidePopTest = SmallHeapTest;

const VictimRole kExitsBesidePop("exits-beside-pop", [](Progress&, std::uint64_t) {
  using runtime::HeapGate;
  Heap heap = open_small_heap();
  auto jobs = heap.root<Queue<UniqueField<int>>>("jobs");
  auto log = heap.root<Queue<int>>("log");
  jobs.push_back(make_unique<int>(heap, 1));
  heap.flush();
  for (int number = 0; number < 100; ++number) log.push_back(number);

  const HeapGate& gate = unwrap(heap.objects()).gate();
  std::atomic<bool> is_marking = false;
  const PauseAction slow("marks.saving", [&] {
    is_marking = true;
    wait_until([&] { return gate.stage(HeapGate::Keeper::kExit) >= HeapGate::Stage::kParking; });
  });
  std::thread([&] {
    {  // What a pop does first, if the pool is behind.
      const detail::ValueChange change(jobs.space());
      detail::prepare_move(jobs.at(0).id());
    }
    std::this_thread::sleep_for(std::chrono::hours(1));
  }).detach();
  wait_until([&] { return is_marking.load(); });
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(ExitBesidePopTest, SavesEarlierPushes) {
  EXPECT_EQ(Victim(kExitsBesidePop, 0).wait(), 0);
  EXPECT_EQ(heap().root<Queue<int>>("log").size(), 100U);
}

}  // namespace
}  // namespace farheap::testing::exit_beside_pop
