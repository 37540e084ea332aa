#include "containers/sequence/range_leases.hpp"

#include <algorithm>
#include <chrono>
#include <mutex>

#include "base/pause_point.hpp"
#include "containers/common/deadlines.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::containers {
namespace {

// Far longer than a loop over one chunk takes, even if its thread loses its core.
constexpr Duration kWaitBeforeRevoking = std::chrono::milliseconds(250);

const void* this_caller() { return &runtime::Caller::current(); }

bool excludes(RangeLeases::Kind kind, RangeLeases::Intent intent) {
  using enum RangeLeases::Kind;
  using enum RangeLeases::Intent;
  if (intent == kLease) return kind == kTurn;
  return kind == kSpan || kind == kRearrangement || (kind == kRun && intent == kRemove);
}

}  // namespace

RangeLeases::Lease::Lease(RangeLeases& leases, ItemRange positions, Kind kind)
    : end_(End{leases, this}) {
  const void* const holder = this_caller();
  const std::lock_guard lock(leases.lock_);
  leases.held_.push_back({this, ++leases.last_serial_, holder, positions, kind});
  leases.count_ = leases.held_.size();
}

void RangeLeases::Lease::End::operator()() const {
  leases.remove_if([this](const Held& held) { return held.lease == lease; });
}

void RangeLeases::Removal::wait(const ObjectSpace& space) {
  turn_.emplace(leases_, wanted_, Kind::kTurn);
  pause_point("sequence.removal_waits");
  leases_.wait(wanted_, Intent::kRemove, space);
}

void RangeLeases::wait(ItemRange positions, Intent intent, const ObjectSpace& space) {
  if (count_ == 0) return;
  const Held other = find(positions, intent);
  if (other.lease == nullptr) return;
  const auto ended = [&] { return !is_held(other.serial); };
  if (other.kind == Kind::kRun) return wait_with_deadline(space, ended);
  if (other.kind != Kind::kRearrangement) {
    if (runtime::wait_no_later_than(Clock::now() + kWaitBeforeRevoking, ended)) return;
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

RangeLeases::Held RangeLeases::find(ItemRange positions, Intent intent) const {
  const void* const caller = this_caller();
  const std::lock_guard lock(lock_);
  const auto own = std::ranges::find_if(
      held_, [&](const Held& held) { return held.holder == caller && held.kind != Kind::kTurn; });
  const auto own_rearrangement = std::find_if(own, held_.end(), [&](const Held& held) {
    return held.holder == caller && held.kind == Kind::kRearrangement;
  });
  const auto gives_way = [&](const Held& other) {
    if (own == held_.end()) return false;
    if (other.kind == Kind::kTurn) return true;  // It may be waiting for the caller.
    if (other.kind == Kind::kRearrangement) return own->serial < other.serial;
    return own_rearrangement != held_.end() && own_rearrangement->serial < other.serial;
  };
  const auto found = std::ranges::find_if(held_, [&](const Held& held) {
    return held.holder != caller && held.positions.begin < positions.end &&
           positions.begin < held.positions.end && excludes(held.kind, intent) && !gives_way(held);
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
