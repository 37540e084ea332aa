#include "runtime/heap/upkeep.hpp"

#include <algorithm>
#include <array>
#include <chrono>

#include "runtime/heap/core_heap.hpp"

namespace farheap::runtime {
namespace {

// By pressure: how many times as long as its upkeep took a busy thread then does none.
// One that only helps the background thread has less to get through.
using Rests = std::array<int, kFullPressure + 1>;
constexpr Rests kKeepersRests{6, 3, 2, 1};
constexpr Rests kHelpersRests{12, 12, 12, 10, 6, 3, 1};
constexpr Duration kLongestRestFromUpkeep = std::chrono::microseconds(100);

constinit thread_local Instant upkeep_rests_until{};

bool keep_partitions(CoreHeap& heap, const Turn& turn) {
  const bool evicted = heap.engine().make_room(turn);
  const bool saved = heap.barrier().pass().take_turn(turn);
  const bool sent = heap.engine().run_streams(turn);
  return evicted || saved || sent;
}

}  // namespace

bool do_upkeep(CoreHeap& heap, const Turn& turn) {
  if (!turn.is_idle && turn.now < upkeep_rests_until) return false;
  const bool is_keepers_work = Roster::last_view().fills_cores;
  const bool worked = is_keepers_work
                          ? keep_partitions(heap, turn)
                          : heap.help(turn.now, turn.is_idle ? Helper::kIdle : Helper::kBusy);
  if (!worked) return false;
  const Pressure pressure = std::max(heap.engine().pressure(), heap.barrier().pass().pressure());
  const Instant end = Clock::now();
  const Rests& rests = is_keepers_work ? kKeepersRests : kHelpersRests;
  const Duration rest = rests.at(static_cast<std::size_t>(pressure)) * (end - turn.now);
  upkeep_rests_until = end + std::min(rest, kLongestRestFromUpkeep);
  return true;
}

}  // namespace farheap::runtime
