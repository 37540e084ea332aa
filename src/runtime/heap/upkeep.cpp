#include "runtime/heap/upkeep.hpp"

#include <algorithm>

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/upkeep_share.hpp"

namespace farheap::runtime {
namespace {

constinit thread_local UpkeepShare upkeep_share;

bool keep_partitions(CoreHeap& heap, const Turn& turn) {
  const bool evicted = heap.engine().make_room(turn);
  const bool saved = heap.barrier().pass().take_turn(turn);
  const bool sent = heap.engine().run_streams(turn);
  return evicted || saved || sent;
}

}  // namespace

bool do_upkeep(CoreHeap& heap, const Turn& turn) {
  using Role = UpkeepShare::Role;
  const Role role = Roster::last_view().fills_cores ? Role::kKeeper : Role::kHelper;
  const auto pressure = [&heap] {
    return std::max(heap.engine().pressure(), heap.barrier().pass().pressure());
  };
  Turn step = turn;
  const auto take_step = [&] {
    return role == Role::kKeeper
               ? keep_partitions(heap, step)
               : heap.help(step.now, turn.is_idle ? Helper::kIdle : Helper::kBusy);
  };
  if (!upkeep_share.begin(turn, role, pressure()) || !take_step()) return false;
  do {
    step.now = Clock::now();
  } while (upkeep_share.goes_on(turn, role, pressure(), step.now) && take_step());
  return true;
}

}  // namespace farheap::runtime
