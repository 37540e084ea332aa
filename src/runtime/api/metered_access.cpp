#include "farheap/detail/metered_access.hpp"

#include <exception>
#include <memory>

#include "farheap/ptr.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/pointer_types.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::detail {

struct MeteredAccess::Miss {
  /// It may close during the wait.
  std::shared_ptr<runtime::CoreHeap> heap;
  runtime::Counters& counters;
  Instant started;
};

MeteredAccess::Miss* MeteredAccess::begin(ObjectId id, const std::type_info& type,
                                          bool is_access) noexcept try {
  const ObjectSpace handle = objects_of(id);
  const runtime::CoreSpace& objects = runtime::core_of(handle);
  runtime::CoreHeap& heap = objects.heap();
  runtime::PointerTypes* const types = heap.meters().pointer_types();
  if (types == nullptr || !objects.is_open()) return nullptr;
  const std::uint64_t hash = objects.hash(id.key());
  runtime::SpaceCounters& counters = types->note(type, hash);
  if (!is_access) return nullptr;
  const std::uint32_t thread = runtime::Scheduler::pins().thread().thread_number();
  counters.count_access(thread);
  if (heap.engine().store().index.peek(hash) != 0) return nullptr;
  return new Miss{heap.shared(), counters.of(thread), Clock::now()};
} catch (const std::exception&) {
  return nullptr;  // The access itself says what is wrong.
}

void MeteredAccess::end(Miss* miss) noexcept {
  const std::unique_ptr<Miss> ended(miss);
  ended->counters.count_answer(runtime::FetchKind::kDemand, Clock::now() - ended->started);
}

}  // namespace farheap::detail
