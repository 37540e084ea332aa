#include "containers/range_leases.hpp"

#include <algorithm>
#include <chrono>
#include <mutex>

#include "containers/deadlines.hpp"
#include "farheap/errors.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::containers {
namespace {

// Far longer than a loop over one chunk takes, even if its thread loses its core.
constexpr Duration kWaitBeforeRevoking = std::chrono::milliseconds(250);

const void* this_caller() { return &runtime::Scheduler::pins(); }

}  // namespace

RangeLeases::Lease::Lease(RangeLeases& leases, ItemRange positions, Kind kind) : leases_(leases) {
  const void* const holder = this_caller();
  const std::lock_guard lock(leases.lock_);
  leases.held_.push_back({this, ++leases.last_serial_, holder, positions, kind});
  leases.count_ = leases.held_.size();
}

RangeLeases::Lease::~Lease() {
  leases_.remove_if([this](const Held& held) { return held.lease == this; });
}

void RangeLeases::wait(ItemRange positions, const ObjectSpace& space) {
  const Held other = find(positions);
  const auto ended = [&] { return !is_held(other.serial); };
  if (other.kind == Kind::kRevocable) {
    if (runtime::wait({.ready = ended, .deadline = Clock::now() + kWaitBeforeRevoking})) return;
    return remove_if([&](const Held& held) { return held.serial == other.serial; });
  }
  try {
    wait_with_deadline(space, ended);
  } catch (const Unavailable&) {
    throw Unavailable(
        "a write has waited past the heap's timeout for another thread's sort() or rearrange() of "
        "its sequence; nothing was changed, so try again when that has ended");
  }
}

RangeLeases::Held RangeLeases::find(ItemRange positions) const {
  const void* const caller = this_caller();
  const std::lock_guard lock(lock_);
  const auto found = std::ranges::find_if(held_, [&](const Held& held) {
    return held.holder != caller && held.positions.begin < positions.end &&
           positions.begin < held.positions.end;
  });
  return found != held_.end() ? *found : Held{};
}

bool RangeLeases::is_held(std::uint64_t serial) const {
  const std::lock_guard lock(lock_);
  return std::ranges::find(held_, serial, &Held::serial) != held_.end();
}

void RangeLeases::remove_if(FunctionRef<bool(const Held&)> matches) {
  const std::lock_guard lock(lock_);
  std::erase_if(held_, matches);
  count_ = held_.size();
}

}  // namespace farheap::containers
