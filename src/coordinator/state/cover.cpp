#include "coordinator/state/cover.hpp"

#include <algorithm>

#include "coordinator/state/pool.hpp"
#include "coordinator/state/spans.hpp"

namespace farheap::coordinator {

using protocol::CopyPhase;
using protocol::Member;
using protocol::Shard;

bool Cover::is_sound(ServerId id) const {
  return answers_pulls(id) && !server(id).has_failed_flash();
}

bool Cover::answers_pulls(ServerId id) const {
  return server(id).up() && !server(id).unreachable && !doubts_copy(server(id), heap_, index_);
}

bool Cover::is_at_hand(ServerId id) const {
  return server(id).audible && server(id).reached && !server(id).unproven_since && is_sound(id) &&
         !shard_.is_set_aside(id);
}

bool Cover::serves(const Member& member) const {
  return member.complete() && is_sound(member.server);
}

std::size_t Cover::count_serving() const {
  return std::ranges::count_if(shard_.members, [&](const Member& one) { return serves(one); });
}

bool Cover::spans_domains() const {
  const Server* first = nullptr;
  for (const Member& member : shard_.members) {
    if (!serves(member)) continue;
    if (first == nullptr) first = &server(member.server);
    if (!first->shares_domain(server(member.server))) return true;
  }
  return false;
}

bool Cover::reports_damage(ServerId id) const {
  return server(id).copy_report(heap_.id(), index_).awaits_mend;
}

bool Cover::awaits_mend() const {
  return std::ranges::any_of(shard_.members,
                             [&](const Member& one) { return reports_damage(one.server); });
}

bool Cover::is_being_mended() const {
  return std::ranges::any_of(shard_.members, [&](const Member& one) {
    return server(one.server).up() && reports_damage(one.server);
  });
}

bool Cover::holds_since(Epoch since, const protocol::ServerTest& counts) const {
  const auto usable = [&](ServerId id) { return counts(id) && is_at_hand(id); };
  return held_between(shard_, usable) <= since;
}

bool Cover::can_spare(ServerId holder, Epoch since) const {
  const bool may_be_needed = awaits_mend() || (maybe_unmended_ && count_serving() > 0);
  if (may_be_needed && !server(holder).given_up()) return false;
  return std::ranges::all_of(servers_in(shard_), [&](ServerId next_to_fail) {
    const auto is_left = [&](ServerId id) {
      return id != holder && id != next_to_fail && is_at_hand(id);
    };
    return held_between(shard_, is_left, heap_.next_epoch()) <= since;
  });
}

bool Cover::has_nothing_to_give(ServerId holder) const {
  const Server& owner = server(holder);
  // Its server has erased a set-aside copy, or cannot roll it back, unless it says otherwise.
  const bool is_disowned = heap_.record.shards[index_].is_set_aside(holder) && owner.reported &&
                           !owner.copy_report(heap_.id(), index_).rollback;
  return !owner.may_return() || lacks_copy(owner, heap_, index_) || is_disowned;
}

ServerId Cover::find_squandered_copy() const {
  const Shard& before = heap_.record.shards[index_];
  if (before.lost && shard_.ousted.empty() && shard_.lost) return 0;  // It is lost for good.
  for (const ServerId id : servers_in(before)) {
    const bool goes = earliest_held(shard_, id) > earliest_held(before, id) ||
                      (shard_.phase_of(id) == CopyPhase::kReleased &&
                       before.phase_of(id) != CopyPhase::kReleased);
    if (goes && !has_nothing_to_give(id) && !can_spare(id, earliest_held(before, id))) return id;
  }
  return 0;
}

}  // namespace farheap::coordinator
