#include "runtime/interface/open_heap.hpp"

#include <fmt/core.h>

#include <atomic>

#include "base/units.hpp"
#include "client/heap_session.hpp"
#include "farheap/errors.hpp"

namespace farheap::runtime {

detail::Opening OpenHeap::next_opening() {
  static constinit std::atomic<detail::Opening> latest{detail::kNotOpen};
  return ++latest;
}

void OpenHeap::throw_unavailable() const {
  throw Unavailable(
      fmt::format("heap \"{}\" has waited {} for the pool{}; nothing was lost, so check `farheap "
                  "status` and try "
                  "again",
                  name(), format_duration(timeout()),
                  !is_closed() && session().is_leaderless() ? client::kNoLeaderClause : ""));
}

}  // namespace farheap::runtime
