#include "coordinator/repair/shard_plan.hpp"

#include <fmt/core.h>

#include <utility>

#include "coordinator/repair/kept_copies.hpp"
#include "coordinator/repair/replacements.hpp"
#include "coordinator/repair/sources.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/returned_copy.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Member;
using protocol::Shard;

/// A fill that ended while no record could change still counts, though its source has died since.
void accept_last_fills(const ShardFacts& facts, Shard& shard) {
  for (const Member& member : facts.shard().members) {
    if (member.source == 0 || facts.server(member.source).up()) continue;
    const Server& filler = facts.server(member.server);
    for (const protocol::FillReport& fill : filler.fills_of(facts.heap.id(), facts.index)) {
      if (fill.state != protocol::FillState::kDone) continue;
      finish_fill(shard, member.server, fill.since, fill.source, facts.next_epoch(),
                  filler.recorded_since(facts.heap.id(), facts.index));
    }
  }
}

void set_lost(const ShardFacts& facts, ShardPlan& plan, bool lost) {
  const Shard& before = facts.shard();
  if (lost && !before.lost) {
    plan.events.push_back(fmt::format("shard {} of heap {} has lost every complete copy",
                                      facts.index, hex_id(facts.heap.id())));
  }
  if (lost && !may_be_uneven(before)) put_eldest_first(plan.shard);
  if (!lost && before.lost && may_be_uneven(before)) mark_returned_copies(plan.shard);
  plan.keeps_vouched_copies = lost;
  plan.shard.lost = lost;
}

/// Each step sees what those before it have decided.
void take_steps(const ShardFacts& facts, ShardPlan& plan) {
  Shard last = plan.shard;
  const auto if_changed = [&](std::string_view reason) {
    if (plan.shard == last) return;
    plan.reasons.push_back(reason);
    last = plan.shard;
  };
  KeptCopies kept(facts, plan);
  Replacements replacements(facts, plan);
  const bool may_have_data = !facts.was_never_written();

  // What the servers have reported.
  accept_last_fills(facts, plan.shard);
  if_changed("a fill has ended");
  kept.hear_members();
  if_changed("an ousted copy has missed no write");
  kept.hear_holders();
  if_changed("a copy that was set aside moves on");
  const bool awaits_owner = may_have_data && kept.awaits_owner();
  if_changed("the owner is asked what it has saved");
  if (awaits_owner) return;

  // Who the members are.
  replacements.take_back_returned_server();
  if_changed("a server has come back");
  const ServerId merger = replacements.replace_failed_members();
  if_changed("a member must leave");

  // Which copies go.
  kept.drop_needless();
  if_changed("a copy is not needed");
  if (!kept.has_member_in_doubt() && replacements.end_move()) kept.drop_needless();
  if_changed("a move ends");

  // Who pulls from whom, and whether that can make a complete copy.
  choose_sources(facts, plan, merger);
  if_changed("a member's source changes");
  complete_from_own_spans(facts, plan);
  if_changed("a member's own spans have joined");
  set_lost(facts, plan, may_have_data && kept.is_lost());
  if_changed(plan.shard.lost ? "no copy can be completed" : "a copy has come back");
}

}  // namespace

ShardPlan::ShardPlan(const ShardFacts& facts)
    : shard(facts.shard()),
      maybe_unmended(facts.heap.maybe_unmended.contains(facts.index)),
      leaver_changed_in(facts.heap.leaver_changed_in) {
  const auto asked = facts.heap.questions.find(facts.index);
  if (asked != facts.heap.questions.end()) question = asked->second;
}

ShardPlan plan_shard(const ShardFacts& facts, std::optional<Placer> placer) {
  ShardPlan plan(facts);
  if (placer) plan.placer.emplace(std::move(*placer));
  plan.bridges_idle_epochs = bridge_idle_epochs(plan.shard, facts.idle_since(), facts.next_epoch());
  const Shard bridged = plan.shard;
  take_steps(facts, plan);
  // Longer spans alone are not worth a record, since the next one could lengthen them again.
  if (plan.shard == bridged) {
    plan.shard = facts.shard();
    plan.reasons.clear();
    plan.bridges_idle_epochs = false;
  }
  return plan;
}

bool others_suffice(const ShardFacts& facts, const Shard& shard, ServerId leaver) {
  return Cover(facts.pool.roster, facts.heap, facts.index, shard).holds_since(0, [&](ServerId id) {
    return id != leaver;
  });
}

bool others_suffice(const ShardFacts& facts, const Shard& shard, ServerId leaver, Epoch epoch) {
  return Cover(facts.pool.roster, facts.heap, facts.index, shard).holds_since(0, [&](ServerId id) {
    return id != leaver && facts.has_reported(id, epoch);
  });
}

bool note_blocker(const ShardFacts& facts, ShardPlan& plan, ServerId id) {
  return !facts.server(id).holds_up_others && plan.blockers.insert(id).second;
}

}  // namespace farheap::coordinator
