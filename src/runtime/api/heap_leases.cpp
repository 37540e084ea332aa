#include "runtime/api/heap_leases.hpp"

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <mutex>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/per_thread.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

using HeapLeases = std::vector<std::shared_ptr<OpenHeap>>;

// The oldest first. Exit handlers and the destructors of `thread_local` objects still need them.
constinit thread_local HeapLeases* leases_of_thread = nullptr;

struct GuardedHeaps {
  std::mutex mutex;
  std::vector<std::shared_ptr<CoreHeap>> closed;
};

// A task may be waiting in a call on a closed heap, which ends when the task next runs.
void end_leases_of_closed_heaps() {
  constexpr std::ptrdiff_t kKeptForTasks = 4;
  if (leases_of_thread == nullptr) return;
  const Scheduler& scheduler = Scheduler::of_this_thread();
  if (running_caller == nullptr || running_caller->gates() != 0) return;
  std::ptrdiff_t to_end = std::ranges::count_if(*leases_of_thread, &OpenHeap::is_closed) -
                          (scheduler.has_tasks() ? kKeptForTasks : 0);
  std::erase_if(*leases_of_thread,
                [&](const auto& heap) { return heap->is_closed() && to_end-- > 0; });
}

}  // namespace

bool is_leased_to_thread(const OpenHeap* heap) {
  return leases_of_thread != nullptr &&
         std::ranges::any_of(*leases_of_thread,
                             [&](const auto& each) { return each.get() == heap; });
}

void lease_to_thread(std::shared_ptr<OpenHeap> heap) {
  // A background thread ends only after its heaps, whose close waits for its tasks.
  if (Caller::is_on_background_thread() || is_leased_to_thread(heap.get())) return;
  if (leases_of_thread == nullptr) {
    static constinit thread_local AtThreadEnd at_end(
        [] { delete std::exchange(leases_of_thread, nullptr); });
    at_end.arm();
    leases_of_thread = new HeapLeases;
  }
  end_leases_of_closed_heaps();
  leases_of_thread->push_back(std::move(heap));
}

void release_closed_heap(std::shared_ptr<CoreHeap> heap) {
  end_leases_of_closed_heaps();
  std::vector<std::shared_ptr<CoreHeap>> candidates;  // They end after the lock.
  auto& guarded = per_process<GuardedHeaps>();
  const std::lock_guard lock(guarded.mutex);
  candidates.swap(guarded.closed);
  candidates.push_back(std::move(heap));
  std::ranges::copy_if(candidates, std::back_inserter(guarded.closed), [](const auto& each) {
    return PinTable::any_pin_in(each->engine().store().arena.whole());
  });
}

}  // namespace farheap::runtime
