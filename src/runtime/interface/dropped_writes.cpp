#include "runtime/interface/dropped_writes.hpp"

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/per_thread.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::runtime {
namespace {

using WritingLoops = std::vector<std::weak_ptr<DroppedWrites::Source>>;

std::shared_ptr<DroppedWrites::Source> loop_that_precedes(const DroppedWrites::Use& use) {
  for (const auto& each : per_thread<WritingLoops>()) {
    if (auto loop = each.lock(); loop && loop->has_dropped_write(use)) return loop;
  }
  return nullptr;
}

}  // namespace

bool DroppedWrites::Use::covers(const Space& written, std::string_view its_key) const {
  if (space == nullptr) return &written.heap() == heap;
  return &written == space && key.value_or(its_key) == its_key;
}

void DroppedWrites::add(const std::shared_ptr<Source>& loop) {
  per_thread<WritingLoops>().push_back(loop);
  may_have_any = true;
}

void DroppedWrites::remove(const Source& loop) {
  auto& loops = per_thread<WritingLoops>();
  std::erase_if(loops,
                [&](const auto& each) { return each.expired() || each.lock().get() == &loop; });
  may_have_any = !loops.empty();
}

bool DroppedWrites::precede_slowly(const Use& use) { return loop_that_precedes(use) != nullptr; }

// Each write ends by its own deadline or the heap's timeout.
void DroppedWrites::await_slowly(const Use& use) {
  constexpr Duration kLongestNap = std::chrono::milliseconds(2);
  constexpr int kWaitPerNap = 8;
  const Instant began = Clock::now();
  while (const auto loop = loop_that_precedes(use)) {
    Caller::current().check_not_cut_short();
    loop->advance_writes();
    if (!loop->has_dropped_write(use)) continue;
    const Instant now = Clock::now();
    wait_no_later_than(now + std::min((now - began) / kWaitPerNap, kLongestNap),
                       [] { return false; });
  }
}

}  // namespace farheap::runtime
