#include "coordinator/repair/shard_review.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "coordinator/placement/ration.hpp"
#include "coordinator/repair/catch_up.hpp"
#include "coordinator/repair/repair.hpp"
#include "coordinator/repair/restarts.hpp"
#include "coordinator/repair/shard_plan.hpp"
#include "coordinator/repair/twin_checks.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/handed_record.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Member;
using protocol::Shard;

enum class CheckVerdict : std::uint8_t {
  kKeep,
  kAwait,  // Its check may yet end, and the shard could go on without it.
  kEmpty,
};

/// A copy that a disk has lost is refilled where it was. Until the others are known to suffice it
/// stays as it is, or writes would be saved to a shard that may prove lost.
CheckVerdict judge_doubted_copy(const ShardFacts& facts, ServerId id) {
  const Shard& shard = facts.shard();
  const Server& holder = facts.server(id);
  if (!shard.lost && !others_suffice(facts, shard, id)) return CheckVerdict::kKeep;
  // No read can ever use such a copy, and writes wait for it.
  const bool is_futile = shard.lost && !shard.has_earliest_writes() && facts.has_stuck_check(id);
  if (!lacks_copy(holder, facts.heap, facts.index) && !is_futile)
    return holder.restarting ? CheckVerdict::kKeep : CheckVerdict::kAwait;
  // Should the others restart first, they may need its word.
  const bool may_be_needed = shard.lost ? awaits_load(holder, facts.heap, facts.index)
                                        : !others_suffice(facts, shard, id, shard.epoch);
  return may_be_needed ? CheckVerdict::kKeep : CheckVerdict::kEmpty;
}

/// Brings the facts of one heap's shards up to date, and carries out their plans.
class Review {
 public:
  Review(Pool& pool, Heap& heap) : pool_(pool), heap_(heap) {}

  /// Returns whether the shard is as it should be.
  bool visit(ShardIndex index) {
    const ShardFacts facts(pool_, heap_, index);
    const Shard& shard = facts.shard();
    if (facts.needs_repair() || !shard.ousted.empty()) {
      follow_checks(facts);
      note_unheard_orders(facts);
      carry_out(facts, plan_shard(facts, std::move(placer_)));
    }
    if (facts.needs_repair()) return false;
    Server* leaver = misplaced_member(shard);
    if (leaver != nullptr) move_away(index, *leaver);
    return leaver == nullptr && shard.ousted.empty();
  }

  const Undone& undone() const { return undone_; }

 private:
  Server& server(ServerId id) const { return pool_.roster.at(id); }

  void follow_checks(const ShardFacts& facts) {
    for (const ServerId id : servers_in(facts.shard())) {
      if (!facts.is_in_doubt(id)) {
        heap_.stuck_checks.erase({id, facts.index});
        continue;
      }
      const CheckVerdict verdict = judge_doubted_copy(facts, id);
      if (verdict == CheckVerdict::kAwait) heap_.stuck_checks[{id, facts.index}].extend(pool_.now);
      if (verdict == CheckVerdict::kEmpty) refill(facts, id);
    }
  }

  void refill(const ShardFacts& facts, ServerId id) {
    pool_.actions.events.push_back(
        fmt::format("the disk of server {} has an old or damaged copy of shard {} of heap {}, so "
                    "that copy goes",
                    server(id).about.address, facts.index, hex_id(heap_.id())));
    Shard shard = facts.shard();
    empty_doubted_copy(shard, id, heap_.next_epoch());
    if (shard.holds(id)) server(id).assigned.incoming_bytes += facts.bytes();
    if (!shard.has_earliest_writes()) give_up_old_copies(shard);
    pool_.catalog.set_shard(heap_, facts.index, std::move(shard), "a copy is old or damaged");
  }

  /// A server that gets no records starts no fill, and so cannot report that one has stalled.
  void note_unheard_orders(const ShardFacts& facts) {
    if (!heap_.published || heap_.published->removed) return;
    for (const Member& member : heap_.published->shards[facts.index].members) {
      const Server& filler = server(member.server);
      if (member.source == 0 || !filler.audible || !filler.reported ||
          facts.is_in_doubt(member.server) ||
          facts.has_reported(member.server, heap_.published->epoch)) {
        continue;
      }
      if (heap_.unheard_orders[member.server].extend(pool_.now) >= kComplaintsBelievedAfter &&
          pool_.now - filler.adopted_at >= kComplaintsBelievedAfter) {
        heap_.stalls[member.server].extend(pool_.now);
      }
    }
  }

  void carry_out(const ShardFacts& facts, ShardPlan plan) {
    for (std::string& event : plan.events) pool_.actions.events.push_back(std::move(event));
    for (const ServerId id : plan.blockers) server(id).holds_up_others = true;
    for (const ServerId id : plan.no_longer_awaited) stop_awaiting(pool_, server(id));
    for (const auto& [leaver, member] : plan.scrubs)
      TwinChecks(pool_).follow_mend(server(leaver), server(member), heap_, facts.index);
    keep_notes(facts.index, plan);
    book_room(facts, plan);
    placer_.reset();
    if (plan.placer) placer_.emplace(std::move(*plan.placer));
    if (plan.reasons.empty()) return;
    if (plan.bridges_idle_epochs && heap_.owner_link == 0)
      heap_.owner_resumes_at = heap_.next_epoch();
    pool_.catalog.set_shard(heap_, facts.index, std::move(plan.shard),
                            fmt::to_string(fmt::join(plan.reasons, ", ")));
  }

  void keep_notes(ShardIndex index, const ShardPlan& plan) {
    heap_.questions.erase(index);
    if (plan.question) heap_.questions.emplace(index, *plan.question);
    heap_.maybe_unmended.erase(index);
    if (plan.maybe_unmended) heap_.maybe_unmended.insert(index);
    if (!plan.keeps_vouched_copies)
      std::erase_if(heap_.vouched_copies, [&](const auto& copy) { return copy.first == index; });
    heap_.leaver_changed_in = plan.leaver_changed_in;
    if (plan.releases_copy) heap_.released_at = pool_.now;
  }

  void book_room(const ShardFacts& facts, const ShardPlan& plan) {
    undone_.is_stranded |= plan.is_stranded;
    undone_.repair_is_stranded |= plan.repair_is_stranded;
    if (plan.is_stranded) pool_.stranded.extend(pool_.now);
    if (plan.repair_is_stranded) pool_.repair_stranded.extend(pool_.now);
    for (const auto& [target, bytes] : plan.transfers)
      book_transfer(pool_, heap_, server(target), bytes);
    for (const ServerId id : plan.dropped) pool_.note_drop(id, heap_, facts.index);
    for (const ServerId id : plan.substitutes)
      server(id).assigned.ousted_bytes += facts.bytes_on(id);
    // Copies that rejoin were counted as room that the repair would give back, which must not be
    // sold any more.
    for (const Member& member : plan.shard.members) {
      const ServerId id = member.server;
      if (!facts.shard().holds(id) || facts.shard().find_member(id) != nullptr) continue;
      std::uint64_t& ousted_bytes = server(id).assigned.ousted_bytes;
      ousted_bytes = excess(ousted_bytes, facts.bytes_on(id));
    }
  }

  Server* misplaced_member(const Shard& shard) const {
    Server& first = server(shard.members[0].server);
    Server& second = server(shard.members[1].server);
    if (first.assigned.draining) return &first;
    return second.assigned.draining || pool_.too_close(first, second) ? &second : nullptr;
  }

  void move_away(ShardIndex index, Server& leaver) {
    undone_.has_moves = true;
    // Room that turns up goes to a waiting repair first.
    if (pool_.repair_stranded.active(pool_.now)) return;
    // Only its targets limit a drain, so that as many as possible pull at once.
    if (!leaver.assigned.draining && busy_moving(leaver)) return;
    if (!placer_) placer_.emplace(pool_, heap_);
    const Shard& shard = heap_.record.shards[index];
    const std::uint64_t bytes = pool_.shard_bytes_with_credit(heap_, index);
    Server* target = placer_->choose(index, shard, leaver.id(), bytes, Need::kPlanned);
    if (target != nullptr) {
      if (!busy_moving(*target)) move_copy(pool_, *placer_, heap_, index, leaver, *target);
    } else if (leaver.assigned.draining) {
      leaver.assigned.found_no_room_at = pool_.now;
      pool_.stranded.extend(pool_.now);
    }
  }

  Pool& pool_;
  Heap& heap_;
  std::optional<Placer> placer_;
  Undone undone_;
};

}  // namespace

bool review_shards(Pool& pool, Heap& heap, Undone* undone) {
  // An owner that was out of sight may be back, and within reach of the servers alone.
  if (!may_be_handed_over(heap.record) && pool.catalog.owner_is_in_sight(heap) &&
      heap.owner_link == 0) {
    pool.catalog.edit(heap);
  }
  // An operator's word does not cover a later failure to load.
  std::erase_if(heap.abandoned_copies, [&](const auto& copy) {
    const Server* holder = pool.roster.find(copy.second);
    return holder == nullptr || !may_load_copy(*holder, heap, copy.first);
  });
  Review review(pool, heap);
  // Even a complaint that is too young to act on shows in the status.
  bool settled = std::ranges::none_of(
      heap.complaints, [&](const auto& entry) { return entry.second.active(pool.now); });
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    settled = review.visit(index) && settled;
  }
  if (undone != nullptr) *undone = review.undone();
  return settled;
}

}  // namespace farheap::coordinator
