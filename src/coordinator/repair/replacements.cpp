#include "coordinator/repair/replacements.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator/repair/catch_up.hpp"
#include "coordinator/repair/kept_copies.hpp"
#include "coordinator/repair/restarts.hpp"
#include "coordinator/repair/sources.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/returned_copy.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Member;
using protocol::Shard;

/// It is filled even if it has missed no saved write, since the other member may have more.
void admit_merged(Shard& shard, ServerId leaver, ServerId holder, Epoch epoch) {
  oust(shard, leaver, holder, epoch);
  std::ranges::find(shard.members, holder, &Member::server)->since = epoch;
}

}  // namespace

Placer& Replacements::placer() {
  if (!plan_.placer) plan_.placer.emplace(facts_.pool, facts_.heap, plan_.is_stranded);
  return *plan_.placer;
}

ServerId Replacements::choose(const Shard& shard, ServerId leaver, std::uint64_t bytes,
                              ServerId only) {
  const Server* target =
      placer().choose(facts_.index, shard, leaver, bytes, facts_.need_to_leave(leaver), only,
                      facts_.only_waits_for_disk(leaver));
  return target != nullptr ? target->id() : 0;
}

// The target becomes a member, so no later choice in this plan needs to know of its bytes.
void Replacements::book(ServerId leaver, ServerId target, std::uint64_t bytes) {
  placer().spread().note_move(role_of(shard_, leaver), leaver, target);
  plan_.transfers.push_back({target, bytes});
}

void Replacements::take_back_returned_server() {
  const Member* survivor = survivor_of(facts_, shard_);
  if (survivor == nullptr || !server(survivor->server).audible) return;
  const ServerId returned = find_returned_server(facts_.pool, facts_.heap, facts_.index, shard_,
                                                 server(survivor->server));
  if (returned == 0) return;
  const ServerId substitute = shard_.members[survivor == shard_.members.data() ? 1 : 0].server;
  book(substitute, returned, facts_.growth_on(returned));
  plan_.substitutes.push_back(substitute);
  oust(shard_, substitute, returned, facts_.next_epoch());
}

ServerId Replacements::replace_failed_members() {
  ServerId merger = 0;
  for (const Member& member : std::vector(shard_.members)) {
    if (facts_.has_failed(*shard_.find_member(member.server))) {
      if (const ServerId ordered = replace(member.server); ordered != 0) merger = ordered;
    } else if (shard_.lost && server(member.server).assigned.draining) {
      hand_over(member.server);
    }
  }
  return merger;
}

ServerId Replacements::replace(ServerId leaver) {
  if (!may_leave(leaver)) return 0;
  if (shard_.members.size() > 2) {
    if (facts_.is_gone(leaver) || ready_to_drop(leaver))
      oust(shard_, leaver, 0, facts_.next_epoch());
    return 0;
  }
  ServerId target = choose(shard_, leaver, facts_.bytes(), 0);
  if (target == 0) {
    if (const std::optional<ServerId> merger = readmit(leaver)) return *merger;
    KeptCopies(facts_, plan_).make_way(leaver, [&](ServerId holder) {
      target = choose(shard_, leaver, facts_.growth_on(holder), holder);
      return target != 0;
    });
  }
  // With nowhere to go, the member stays: should it come back, nothing needs repair.
  if (target == 0) {
    if (!facts_.is_slow(leaver)) plan_.is_stranded = true;
    if (!server(leaver).up()) plan_.repair_is_stranded = true;
    return 0;
  }
  book(leaver, target, facts_.growth_on(target));
  oust(shard_, leaver, target, facts_.next_epoch());
  if (facts_.was_never_written())
    std::ranges::find(shard_.members, target, &Member::server)->since = 0;
  return 0;
}

bool Replacements::may_leave(ServerId leaver) {
  if (is_probably_loading(facts_.pool, server(leaver))) return false;
  // Without proof of its end it stays, or writes would be saved to a shard that may prove lost.
  const bool is_no_loss = facts_.is_gone(leaver) ? shard_.lost || server(leaver).given_up()
                                                 : shard_.lost && facts_.has_stuck_check(leaver);
  if (is_no_loss || others_suffice(facts_, shard_, leaver)) return !is_needed_for_reads(leaver);
  // Its fill may have stalled for want of room.
  if (facts_.has_stalled(leaver)) plan_.is_stranded = true;
  return false;
}

// An ousted copy serves no reads, so without this member they would wait for a whole fill.
bool Replacements::is_needed_for_reads(ServerId id) const {
  const auto answers = [&](const Member& member) {
    return cover().serves(member) && !facts_.is_cut_off(member.server);
  };
  const Member& own = *shard_.find_member(id);
  // Clients may well hear a server that the coordinator does not.
  const bool only_silent =
      server(id).liveness == Liveness::kDown && facts_.pool.now >= server(id).suspected_until;
  return (answers(own) || (own.complete() && only_silent)) &&
         std::ranges::none_of(shard_.members, [&](const Member& other) {
           return other.server != id && answers(other);
         });
}

// For an uneven shard with no spare server. One may join with what it held only once the other
// member has pulled all that. It joins empty if the shard can spare its copy.
std::optional<ServerId> Replacements::readmit(ServerId leaver) {
  if (!may_be_uneven(shard_) || facts_.need_to_leave(leaver) == Need::kPlanned) return std::nullopt;
  const ServerId heir = shard_.members[shard_.members[0].server == leaver ? 1 : 0].server;
  const KeptCopies kept(facts_, plan_);
  std::set<ServerId> holders = servers_in(shard_);
  std::erase_if(holders, [&](ServerId id) { return !could_join(leaver, id); });
  if (!holders.empty() && first_to_fill(facts_, shard_) == leaver && server(leaver).forgotten &&
      has_sound_ousted_copy()) {
    relieve_forgotten_member(leaver);
  }
  std::erase_if(holders, [&](ServerId id) { return !kept.can_do_without(id, leaver); });
  const auto admit = [&](ServerId holder, auto way) {
    book(leaver, holder, facts_.growth_on(holder));
    way(shard_, leaver, holder, facts_.next_epoch());
    return ServerId{0};
  };
  for (const ServerId holder : holders) {
    const bool is_merged = facts_.heap.merges.contains({facts_.index, heir, holder}) &&
                           facts_.shard().find_member(heir)->source != holder;
    if (is_merged && !shard_.is_set_aside(holder)) return admit(holder, admit_merged);
  }
  for (const ServerId holder : holders) {
    if (cover().can_spare(holder)) return admit(holder, admit_empty);
  }
  // It may stop only while the heir is complete, so a merge would undo its own cause.
  if (server(leaver).up() && server(leaver).assigned.steps_out) return std::nullopt;
  for (const ServerId holder : holders) {
    if (shard_.is_set_aside(holder)) continue;
    if (const std::optional<ServerId> merger = order_merge(heir, holder)) return merger;
  }
  return std::nullopt;
}

// Whether `holder` could take the leaver's place, but for its ousted copy.
bool Replacements::could_join(ServerId leaver, ServerId holder) {
  Shard without = shard_;
  std::erase_if(without.ousted, [&](const auto& span) { return span.server == holder; });
  return choose(without, leaver, facts_.growth_on(holder), holder) != 0;
}

// Without one there is nothing to pull yet, and a member that restarts may need its twin's word.
bool Replacements::has_sound_ousted_copy() const {
  return std::ranges::any_of(shard_.ousted, [&](const protocol::OustedCopy& copy) {
    return shard_.find_member(copy.server) == nullptr && cover().is_sound(copy.server);
  });
}

// Only the first member to fill may pull from ousted copies, so a forgotten one blocks the other.
// Emptying it passes the task on. Unless the shard can spare its copy, that waits until its disk
// has been replaced and written off.
void Replacements::relieve_forgotten_member(ServerId id) {
  const Server& member = server(id);
  if (cover().can_spare(id) ||
      (member.outlived && member.written_off && others_suffice(facts_, shard_, id))) {
    empty_copy(shard_, id, facts_.next_epoch());
  } else if (member.outlived && note_blocker(facts_, plan_, id)) {
    plan_.events.push_back(fmt::format(
        "the repair of shard {} of heap {} cannot spare the replaced disk of server {}: bring it "
        "back, add a server, or forget it again to give that up for good",
        facts_.index, hex_id(facts_.heap.id()), hex_id(id)));
  }
}

// Has a member pull a copy that adds no saved write to its own. Empty if only the other may.
std::optional<ServerId> Replacements::order_merge(ServerId heir, ServerId holder) {
  Shard merging = shard_;
  Member& member = *std::ranges::find(merging.members, heir, &Member::server);
  if (member.complete()) {
    lend_span(merging, member, facts_.next_epoch());
    member.since = facts_.next_epoch();
  }
  if (first_to_fill(facts_, merging) != heir) return std::nullopt;
  // A fill that adds saved writes comes first.
  const bool starts_now =
      member.source == 0 || held_since(merging, member) <= merging.reach_with_source(member);
  if (starts_now) member.source = holder;
  shard_ = std::move(merging);
  return starts_now ? heir : 0;
}

// A lost shard has no whole copy to move, but what its members hold may yet complete one that
// returns. So the leaver is ousted, and kept until the others have pulled from it.
void Replacements::hand_over(ServerId leaver) {
  const std::uint64_t bytes = facts_.bytes_on(leaver);
  const Server* target = placer().choose(facts_.index, shard_, leaver, bytes, Need::kPlanned);
  if (target == nullptr) return;
  book(leaver, target->id(), bytes);
  oust(shard_, leaver, target->id(), facts_.next_epoch());
}

// No newcomer takes a third member's place, so its copy is useless once the other two have died.
// They may have, since an order can be long on its way. So it is first made the move's leaver,
// which costs nothing, and goes only when a whole copy has been heard from after that.
bool Replacements::ready_to_drop(ServerId leaver) {
  Member& middle = shard_.members[1];
  if (middle.server == leaver)
    return others_suffice(facts_, shard_, leaver, std::max(shard_.epoch, plan_.leaver_changed_in));
  if (!facts_.has_failed(middle)) {
    std::swap(middle, *std::ranges::find(shard_.members, leaver, &Member::server));
    plan_.leaver_changed_in = facts_.next_epoch();
  }
  return false;
}

bool Replacements::end_move() {
  const std::vector<Member>& members = shard_.members;
  if (members.size() == 2 || !std::ranges::all_of(members, &Member::complete) ||
      !cover().is_at_hand(members.front().server) || !cover().is_at_hand(members.back().server) ||
      !ready_to_drop(members[1].server)) {
    return false;
  }
  oust(shard_, members[1].server, 0, facts_.next_epoch());
  return true;
}

}  // namespace farheap::coordinator
