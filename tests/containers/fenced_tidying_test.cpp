// An error that the library swallows while it tidies up does not count as told to the program.
#include <sysexits.h>

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <string>

#include "base/pause_point.hpp"
#include "farheap/list_map.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/space.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::fenced_tidying {
namespace {

const VictimRole kErasesAList("erases_a_list", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto lists = heap.root<ListMap<int, std::string>>("lists");
  for (int i = 0; i < 100; ++i) lists.push_back(1, pattern(i, 1000));
  heap.flush();
  lists.push_back(2, "unsaved");
  {
    const PauseAction await_takeover("lists.freeing", [&] {
      progress.started = 1;
      wait_until([&] { return !unwrap(lists.space()).is_open(); });
    });
    lists.erase(1);
  }
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

using FencedTidyingTest = SmallHeapTest;

TEST_F(FencedTidyingTest, AnErasureThatReturnsLeavesTheLossForTheExit) {
  Victim job(kErasesAList, 0);
  wait_until([&] { return job.progress().started == 1; });
  const Heap heir =
      Heap::open("test", {.take_over = true, .wait_for_owner = std::chrono::milliseconds(0)});
  EXPECT_EQ(job.wait(), EX_IOERR);
}

}  // namespace
}  // namespace farheap::testing::fenced_tidying
