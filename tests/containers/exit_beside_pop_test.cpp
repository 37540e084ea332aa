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
  for (const int job : {0, 1}) jobs.push_back(make_unique<int>(heap, job));
  heap.flush();
  for (int number = 0; number < 100; ++number) log.push_back(number);

  const HeapGate& gate = unwrap(heap.objects()).gate();
  std::atomic<int> marks = 0;
  static const PauseAction slow("marks.saving", [&] {
    if (++marks == 1) return;  // A flush takes the locks only if there is a mark.
    wait_until([&] { return gate.stage(HeapGate::Keeper::kExit) >= HeapGate::Stage::kParking; });
  });
  std::thread([&] {
    {  // What a pop does first, if the pool is behind.
      const detail::ValueChange change(jobs.space());
      for (const int job : {0, 1}) detail::prepare_move(jobs.at(job).id());
    }
    std::this_thread::sleep_for(std::chrono::hours(1));
  }).detach();
  wait_until([&] { return marks == 2; });
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

TEST_F(ExitBesidePopTest, SavesEarlierPushes) {
  EXPECT_EQ(Victim(kExitsBesidePop, 0).wait(), 0);
  EXPECT_EQ(heap().root<Queue<int>>("log").size(), 100U);
}

}  // namespace
}  // namespace farheap::testing::exit_beside_pop
