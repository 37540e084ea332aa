// How a freeze waits for the changes that began before it.
#include <memory>
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

// In this order, since an open change may leave a write pin behind.
void CoreSpace::await_changes(std::string_view key) {
  pause_point("freeze.awaiting");
  const PinTable& own = Scheduler::pins();
  std::vector<std::shared_ptr<PinTable>> changing = PinTable::all();
  heap_.wait_for_pool([&] {
    std::erase_if(changing, [&](const std::shared_ptr<PinTable>& caller) {
      return caller.get() == &own || caller->is_background() || !caller->has_open_change() ||
             !gate().has_inside(*caller);
    });
    return changing.empty();
  });
  if (!key.empty()) return void(read_if_resident(key));
  std::vector<std::string> written;
  for (std::size_t partition = 0; partition < store_.index.partitions(); ++partition) {
    store_.index.for_each(partition, [&](const Entry& entry) {
      if (entry.space() == index() && entry.has(State::kWriter)) written.emplace_back(entry.key());
    });
  }
  for (const std::string& each : written) read_if_resident(each);
}

}  // namespace farheap::runtime
