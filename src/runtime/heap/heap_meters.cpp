#include "runtime/heap/heap_meters.hpp"

#include <algorithm>

#include "farheap/detail/metered_access.hpp"
#include "runtime/heap/pointer_types.hpp"

namespace farheap::runtime {

HeapMeters::HeapMeters(Store& store) : store_(store) {}

HeapMeters::~HeapMeters() { set_scrape_bytes(0); }

void HeapMeters::report_models(HeapStats& stats) const {
  std::ranges::copy(modelled_misses_, stats.modelled_misses.begin());
}

void HeapMeters::count_pointer_types() {
  pointer_types_ = std::make_unique<PointerTypes>(store_);
  detail::MeteredAccess::is_ever_wanted = true;
}

void HeapMeters::set_scrape_bytes(std::size_t bytes) {
  const auto wanted = static_cast<std::int64_t>(bytes);
  if (const std::int64_t change = wanted - scrape_bytes_.exchange(wanted); change != 0)
    store_.arena.charge(change);
}

}  // namespace farheap::runtime
