#include "coordinator/repair/shard_facts.hpp"

#include <algorithm>

#include "coordinator/placement/ration.hpp"
#include "coordinator/repair/repair.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Member;

constexpr Duration kBelievedInOverloadAfter = std::chrono::seconds(20);

}  // namespace

std::uint64_t ShardFacts::growth_on(ServerId id) const { return excess(bytes(), bytes_on(id)); }

bool ShardFacts::has_reported(ServerId id, Epoch epoch) const {
  const protocol::HeapReport* report = server(id).report_on(heap.id());
  return report != nullptr && report->epoch >= epoch;
}

bool ShardFacts::has_lasted(const std::map<ServerId, Streak>& streaks, ServerId id) const {
  const auto found = streaks.find(id);
  const Duration patience =
      pool.roster.overloaded() ? kBelievedInOverloadAfter : kComplaintsBelievedAfter;
  return found != streaks.end() && found->second.length(pool.now) >= patience;
}

bool ShardFacts::is_slow(ServerId id) const {
  const auto found = heap.slow_reports.find(id);
  return found != heap.slow_reports.end() && found->second.active(pool.now);
}

bool ShardFacts::has_stuck_check(ServerId id) const {
  const auto found = heap.stuck_checks.find({id, index});
  return found != heap.stuck_checks.end() && is_in_doubt(id) &&
         found->second.length(pool.now) >= kComplaintsBelievedAfter;
}

bool ShardFacts::is_absent(ServerId id) const {
  const Server& holder = server(id);
  return !holder.up() || holder.unreachable_by_own_fault || holder.assigned.steps_out ||
         holder.has_failed_drive();
}

bool ShardFacts::has_failed(const Member& member) const {
  const ServerId id = member.server;
  return is_absent(id) || has_stuck_check(id) || is_slow(id) || is_cut_off(id) ||
         (!member.complete() && has_stalled(id));
}

bool ShardFacts::only_waits_for_disk(ServerId id) const {
  const Server& member = server(id);
  return member.disk.is_slow && (!member.up() || is_slow(id)) && !member.assigned.steps_out &&
         !member.has_failed_drive() && !is_cut_off(id);
}

Need ShardFacts::need_to_leave(ServerId id) const {
  // Writes wait for an unchecked copy as they do for an absent one.
  if (is_absent(id) || has_stuck_check(id)) return Need::kDown;
  return is_cut_off(id) ? Need::kCutOff : Need::kPlanned;
}

bool ShardFacts::needs_repair() const {
  return !is_at_rest(pool, shard()) || shard().lost ||
         std::ranges::any_of(shard().members, [&](const Member& member) {
           return has_failed(member) || is_in_doubt(member.server);
         });
}

Epoch ShardFacts::idle_since() const {
  const Epoch ownerless = heap.ownerless_since();
  return std::min(ownerless, pool.catalog.stalled_since(heap, index).value_or(ownerless));
}

bool ShardFacts::was_never_written() const {
  if (idle_since() <= 1) return true;
  const auto asked = heap.questions.find(index);
  if (asked == heap.questions.end() || !asked->second.never_written) return false;
  // The owner's word holds for as long as a member that died before the question keeps it true.
  return std::ranges::any_of(shard().members, [&](const Member& member) {
    return server(member.server).dead() && member.since <= asked->second.epoch &&
           heap.first_unseen_by(server(member.server)) <= asked->second.epoch;
  });
}

}  // namespace farheap::coordinator
