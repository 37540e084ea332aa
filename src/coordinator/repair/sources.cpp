#include "coordinator/repair/sources.hpp"

#include <algorithm>
#include <utility>

#include "coordinator/repair/catch_up.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/returned_copy.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Member;
using protocol::Shard;

/// An owner repeats a complaint after longer than this, so it is a lone one.
constexpr Duration kHiccup = std::chrono::milliseconds(100);

/// Whether its disk has a record in which its spans are joined. Without one, a complete member that
/// restarts would seem to have forgotten a fill.
bool knows_it_is_whole(const ShardFacts& facts, ServerId id) {
  const std::optional<HeapRecord>& published = facts.heap.published;
  const protocol::HeapReport* report = facts.server(id).report_on(facts.heap.id());
  if (report == nullptr || !published || report->epoch != published->epoch) return false;
  const Shard& known = published->shards[facts.index];
  const Member* member = known.find_member(id);
  return member != nullptr && held_since(known, *member) == 0;
}

}  // namespace

const Member* survivor_of(const ShardFacts& facts, const Shard& shard,
                          Duration excused_complaints) {
  if (shard.members.size() != 2 || shard.lost || may_be_uneven(shard)) return nullptr;
  const std::size_t place = shard.members[0].complete() ? 0 : 1;
  const Member& survivor = shard.members[place];
  const auto complaints = facts.heap.complaints.find(survivor.server);
  const bool is_well =
      survivor.complete() && !facts.has_failed(survivor) && !facts.is_in_doubt(survivor.server) &&
      (complaints == facts.heap.complaints.end() || !complaints->second.active(facts.pool.now) ||
       complaints->second.length(facts.pool.now) < excused_complaints);
  return is_well && earliest_held(shard, shard.members[1 - place].server) != 0 ? &survivor
                                                                               : nullptr;
}

ServerId first_to_fill(const ShardFacts& facts, const Shard& shard) {
  // What it has pulled would stay with it alone, so it keeps that task for as long as it stays.
  if (may_be_uneven(shard)) {
    const Member* first = nullptr;
    for (const Member& member : shard.members) {
      if (facts.server(member.server).dead()) continue;
      if (first == nullptr || (member.complete() && !first->complete())) first = &member;
    }
    if (first != nullptr) return first->server;
  }
  const Member& eldest = *std::ranges::min_element(
      shard.members, {}, [&](const Member& member) { return held_since(shard, member); });
  const bool any_complete = std::ranges::any_of(shard.members, &Member::complete);
  return any_complete || facts.has_failed(eldest) ? 0 : eldest.server;
}

void choose_sources(const ShardFacts& facts, ShardPlan& plan, ServerId merger) {
  Shard& shard = plan.shard;
  if (survivor_of(facts, shard, kHiccup) != nullptr &&
      awaits_return(facts.pool, facts.heap, facts.index, shard, plan.no_longer_awaited)) {
    for (Member& member : shard.members) member.source = 0;
    return;
  }
  const Cover cover = cover_of(facts, plan);
  const auto usable = [&](ServerId id) { return cover.is_sound(id) && !shard.is_set_aside(id); };
  const ServerId pilot = first_to_fill(facts, shard);
  for (Member& member : shard.members) {
    if (member.complete() || member.server == merger) continue;
    // One that was complete before the pilot would never get all that the pilot had pulled.
    const bool may_overtake =
        pilot != 0 && may_be_uneven(shard) && shard.find_member(pilot)->source != 0;
    const auto suits = [&](ServerId id) {
      return cover.answers_pulls(id) && !shard.is_set_aside(id) &&
             (pilot == 0 || pilot == member.server || (pilot == id && !may_overtake));
    };
    member.source =
        best_source(shard, member, [&](ServerId id) { return usable(id) && suits(id); });
    if (member.source == 0) member.source = best_source(shard, member, suits);
    // With no whole copy at hand, the members still share what has been saved since.
    for (const Member& other : shard.members) {
      if (member.source != 0 || other.source != 0 || other.complete() || !usable(other.server) ||
          other.since >= held_since(shard, member)) {
        continue;
      }
      lend_span(shard, other, facts.next_epoch());
      member.source = other.server;
    }
  }
}

void complete_from_own_spans(const ShardFacts& facts, ShardPlan& plan) {
  Shard& shard = plan.shard;
  if (may_be_uneven(shard)) return;
  for (const Member& member : std::vector(shard.members)) {
    if (member.complete() || member.source != 0 || !protocol::has_disk(member.server) ||
        !cover_of(facts, plan).is_at_hand(member.server) || held_since(shard, member) != 0 ||
        !knows_it_is_whole(facts, member.server)) {
      continue;
    }
    Shard before = shard;
    finish_fill(shard, member.server, member.since, 0, facts.next_epoch());
    // Once a member serves, it must be walked before a copy goes. One may just have gone.
    if (cover_of(facts, plan).find_squandered_copy() != 0) shard = std::move(before);
  }
}

}  // namespace farheap::coordinator
