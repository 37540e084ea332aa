#include "coordinator/repair/shard_review.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "coordinator/placement/placement.hpp"
#include "coordinator/placement/ration.hpp"
#include "coordinator/repair/catch_up.hpp"
#include "coordinator/repair/kept_copies.hpp"
#include "coordinator/repair/repair.hpp"
#include "coordinator/repair/restarts.hpp"
#include "coordinator/state/cover.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/handed_record.hpp"
#include "protocol/returned_copy.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::Member;
using protocol::Shard;

/// How long complaints about a server that the coordinator hears must last to be believed.
constexpr Duration kComplaintsBelievedAfter = 2s;
constexpr Duration kWhenOverloaded = 20s;
/// An owner repeats a complaint after longer than this, so it is a lone one.
constexpr Duration kHiccup = 100ms;

class Review {
 public:
  Review(Pool& pool, Heap& heap) : pool_(pool), heap_(heap) {}

  /// Returns whether the shard is as it should be.
  bool visit(ShardIndex index) {
    index_ = index;
    const Shard& shard = heap_.record.shards[index];
    if (needs_mending(shard) || !shard.ousted.empty()) mend(index);
    if (needs_mending(shard)) return false;
    Server* leaver = misplaced_member(shard);
    if (leaver != nullptr) move_away(index, *leaver);
    return leaver == nullptr && shard.ousted.empty();
  }

 private:
  Server& server(ServerId id) const { return pool_.roster.at(id); }
  bool gone(ServerId id) const { return server(id).liveness == Liveness::kGone; }

  Cover cover(const Shard& shard) const { return {pool_.roster, heap_, index_, shard}; }

  Placer& placer() {
    if (!placer_) placer_.emplace(pool_, heap_);
    return *placer_;
  }

  bool lasting(const std::map<ServerId, Streak>& streaks, ServerId id) const {
    const auto found = streaks.find(id);
    const Duration patience =
        pool_.roster.overloaded() ? kWhenOverloaded : kComplaintsBelievedAfter;
    return found != streaks.end() && found->second.length(pool_.now) >= patience;
  }

  bool slow(ServerId id) const {
    const auto found = heap_.slow_reports.find(id);
    return found != heap_.slow_reports.end() && found->second.active(pool_.now);
  }

  bool is_in_doubt(ServerId id) const { return doubts_copy(server(id), heap_, index_); }

  bool has_stuck_check(ServerId id) const {
    const auto found = heap_.stuck_checks.find({id, index_});
    return found != heap_.stuck_checks.end() && is_in_doubt(id) &&
           found->second.length(pool_.now) >= kComplaintsBelievedAfter;
  }

  bool is_absent(ServerId id) const {
    return !server(id).up() || server(id).unreachable_by_own_fault ||
           server(id).assigned.steps_out || server(id).latest.disk_failed;
  }

  bool failed(const Member& member) const {
    return is_absent(member.server) || has_stuck_check(member.server) || slow(member.server) ||
           lasting(heap_.complaints, member.server) ||
           (!member.complete() && lasting(heap_.stalls, member.server));
  }

  /// An ousted copy serves no reads, so without this member they would wait for a whole fill.
  bool is_needed_for_reads(const Shard& shard, ServerId id) const {
    const auto answers = [&](const Member& member) {
      return cover(shard).serves(member) && !lasting(heap_.complaints, member.server);
    };
    const Member& own = *shard.find_member(id);
    // Clients may well hear a server that the coordinator does not.
    const bool only_silent =
        server(id).liveness == Liveness::kDown && pool_.now >= server(id).suspected_until;
    return (answers(own) || (own.complete() && only_silent)) &&
           std::ranges::none_of(shard.members, [&](const Member& other) {
             return other.server != id && answers(other);
           });
  }

  /// Whether nothing is wrong with a member that has failed, but the time that its syncs take.
  bool only_waits_for_disk(ServerId id) const {
    const Server& member = server(id);
    return member.disk.is_slow && (!member.up() || slow(id)) && !member.assigned.steps_out &&
           !member.latest.disk_failed && !lasting(heap_.complaints, id);
  }

  Need need_to_leave(ServerId id) const {
    // Writes wait for an unchecked copy as they do for an absent one.
    if (is_absent(id) || has_stuck_check(id)) return Need::kDown;
    return lasting(heap_.complaints, id) ? Need::kCutOff : Need::kPlanned;
  }

  bool needs_mending(const Shard& shard) const {
    return !is_at_rest(pool_, shard) || shard.lost ||
           std::ranges::any_of(shard.members, [&](const Member& member) {
             return failed(member) || is_in_doubt(member.server);
           });
  }

  /// Whether the other servers can supply every saved write.
  bool others_suffice(const Shard& shard, ServerId leaver) const {
    return cover(shard).holds_since(0, [&](ServerId id) { return id != leaver; });
  }

  /// The same, of those that have reported that epoch.
  bool others_suffice(const Shard& shard, ServerId leaver, Epoch epoch) const {
    return cover(shard).holds_since(0, [&](ServerId id) {
      const protocol::HeapReport* report = server(id).report_on(heap_.id());
      return id != leaver && report != nullptr && report->epoch >= epoch;
    });
  }

  /// A copy that a disk has lost is refilled where it was. Until the others are known to suffice it
  /// stays as it is, or writes would be saved to a shard that may prove lost.
  void hear_doubts(ShardIndex index) {
    for (const ServerId id : servers_in(heap_.record.shards[index])) {
      if (!is_in_doubt(id)) {
        heap_.stuck_checks.erase({id, index});
        continue;
      }
      Shard shard = heap_.record.shards[index];
      if (!shard.lost && !others_suffice(shard, id)) continue;
      // No read can ever use such a copy, and writes wait for it.
      const bool is_futile = shard.lost && !shard.has_earliest_writes() && has_stuck_check(id);
      if (!lacks_copy(server(id), heap_, index) && !is_futile) {
        if (!server(id).restarting) heap_.stuck_checks[{id, index}].extend(pool_.now);
        continue;
      }
      if (shard.lost && awaits_load(server(id), heap_, index)) continue;
      // Should they restart first, they may need its word.
      if (!shard.lost && !others_suffice(shard, id, shard.epoch)) continue;
      pool_.actions.events.push_back(
          fmt::format("the disk of server {} has an old or damaged copy of shard {} of heap {}, so "
                      "that copy goes",
                      server(id).about.address, index, hex_id(heap_.id())));
      empty_doubted_copy(shard, id, heap_.next_epoch());
      if (shard.holds(id)) server(id).assigned.incoming_bytes += pool_.shard_bytes(heap_, index);
      if (!shard.has_earliest_writes()) give_up_old_copies(shard);
      pool_.catalog.set_shard(heap_, index, std::move(shard));
    }
  }

  /// A server that gets no records starts no fill, and so cannot report that one has stalled.
  void note_unheard_orders(ShardIndex index) {
    if (!heap_.published || heap_.published->removed) return;
    for (const Member& member : heap_.published->shards[index].members) {
      const Server& filler = server(member.server);
      if (member.source == 0 || !filler.audible || !filler.reported || is_in_doubt(member.server))
        continue;
      const protocol::HeapReport* report = filler.report_on(heap_.id());
      if (report != nullptr && report->epoch >= heap_.published->epoch) continue;
      if (heap_.unheard_orders[member.server].extend(pool_.now) >= kComplaintsBelievedAfter &&
          pool_.now - filler.adopted_at >= kComplaintsBelievedAfter) {
        heap_.stalls[member.server].extend(pool_.now);
      }
    }
  }

  /// They were counted as room that the repair would give back, which must not be sold any more.
  void count_rejoined_copies(const Shard& before, const Shard& after, ShardIndex index) {
    for (const Member& member : after.members) {
      if (!before.holds(member.server) || before.find_member(member.server) != nullptr) continue;
      Server& holder = server(member.server);
      holder.assigned.ousted_bytes =
          excess(holder.assigned.ousted_bytes, holder.bytes_in(heap_.id(), index));
    }
  }

  void mend(ShardIndex index) {
    hear_doubts(index);
    note_unheard_orders(index);
    merging_member_ = 0;
    Shard shard = heap_.record.shards[index];
    const Epoch idle = idle_since(index);
    never_written_ = idle <= 1 || owner_never_wrote(shard, index);
    const bool bridged = bridge_idle_epochs(shard, idle, heap_.next_epoch());
    const Shard before = shard;
    const auto store = [&] {
      if (shard == before) return;
      count_rejoined_copies(before, shard, index);
      if (bridged && heap_.owner_link == 0) heap_.owner_resumes_at = heap_.next_epoch();
      pool_.catalog.set_shard(heap_, index, std::move(shard));
    };
    KeptCopies kept(pool_, heap_, index, shard);
    accept_last_fills(shard, index);
    kept.hear_members();
    kept.hear_holders();
    if (!never_written_ && kept.awaits_owner()) return store();
    take_back_returned_server(shard, index);
    for (const Member& member : std::vector(shard.members)) {
      if (failed(*shard.find_member(member.server))) {
        replace(shard, index, member.server);
      } else if (shard.lost && server(member.server).assigned.draining) {
        hand_over(shard, index, member.server);
      }
    }
    kept.drop_needless();
    if (!kept.has_member_in_doubt() && end_move(shard)) kept.drop_needless();
    choose_sources(shard);
    complete_from_own_spans(shard);
    const bool lost = !never_written_ && kept.is_lost();
    if (lost && !shard.lost) {
      pool_.actions.events.push_back(fmt::format("shard {} of heap {} has lost every complete copy",
                                                 index, hex_id(heap_.id())));
    }
    if (lost && !may_be_uneven(before)) put_eldest_first(shard);
    if (!lost && before.lost && may_be_uneven(before)) mark_returned_copies(shard);
    if (!lost) {
      std::erase_if(heap_.vouched_copies, [&](const auto& copy) { return copy.first == index; });
    }
    shard.lost = lost;
    store();
  }

  /// The first epoch from which nothing can have been saved.
  Epoch idle_since(ShardIndex index) const {
    const Epoch ownerless = heap_.ownerless_since();
    return std::min(ownerless, pool_.catalog.stalled_since(heap_, index).value_or(ownerless));
  }

  /// The owner's word holds for as long as a member that died before the question keeps it true.
  bool owner_never_wrote(const Shard& shard, ShardIndex index) const {
    const auto asked = heap_.questions.find(index);
    if (asked == heap_.questions.end() || !asked->second.never_written) return false;
    return std::ranges::any_of(shard.members, [&](const Member& member) {
      return server(member.server).dead() && member.since <= asked->second.epoch &&
             heap_.first_unseen_by(server(member.server)) <= asked->second.epoch;
    });
  }

  /// A fill that ended while no record could change still counts, though its source has died since.
  void accept_last_fills(Shard& shard, ShardIndex index) const {
    for (const Member& member : heap_.record.shards[index].members) {
      if (member.source == 0 || server(member.source).up()) continue;
      for (const protocol::FillReport& fill : server(member.server).fills_of(heap_.id(), index)) {
        if (fill.state != protocol::FillState::kDone) continue;
        finish_fill(shard, member.server, fill.since, fill.source, heap_.next_epoch(),
                    server(member.server).recorded_since(heap_.id(), index));
      }
    }
  }

  void replace(Shard& shard, ShardIndex index, ServerId leaver) {
    if (is_probably_loading(pool_, server(leaver))) return;
    // Without proof of its end it stays, or writes would be saved to a shard that may prove lost.
    const bool is_no_loss = gone(leaver) ? shard.lost || server(leaver).given_up()
                                         : shard.lost && has_stuck_check(leaver);
    if (!is_no_loss && !others_suffice(shard, leaver)) {
      // Its fill may have stalled for want of room.
      if (lasting(heap_.stalls, leaver)) pool_.stranded.extend(pool_.now);
      return;
    }
    if (is_needed_for_reads(shard, leaver)) return;
    if (shard.members.size() > 2) {
      if (gone(leaver) || ready_to_drop(shard, leaver)) oust(shard, leaver, 0, heap_.next_epoch());
      return;
    }
    const std::uint64_t bytes = pool_.shard_bytes(heap_, index);
    const Need need = need_to_leave(leaver);
    const bool needs_faster = only_waits_for_disk(leaver);
    Server* target = placer().choose(index, shard, leaver, bytes, need, 0, needs_faster);
    if (target == nullptr) {
      if (readmit(shard, index, leaver)) return;
      KeptCopies(pool_, heap_, index, shard).make_way(leaver, [&](ServerId holder) {
        target =
            placer().choose(index, shard, leaver, growth_on(holder), need, holder, needs_faster);
        return target != nullptr;
      });
    }
    // With nowhere to go, the member stays: should it come back, nothing needs repair.
    if (target == nullptr) {
      if (!slow(leaver)) pool_.stranded.extend(pool_.now);
      if (!server(leaver).up()) pool_.repair_stranded.extend(pool_.now);
      return;
    }
    placer().book(leaver, *target, role_of(shard, leaver),
                  excess(bytes, target->bytes_in(heap_.id(), index)));
    oust(shard, leaver, target->id(), heap_.next_epoch());
    if (never_written_) std::ranges::find(shard.members, target->id(), &Member::server)->since = 0;
  }

  /// The complete member, if it is well and the other is a substitute. Otherwise null.
  const Member* survivor_of(const Shard& shard, Duration excused_complaints = {}) const {
    if (shard.members.size() != 2 || shard.lost || may_be_uneven(shard)) return nullptr;
    const std::size_t place = shard.members[0].complete() ? 0 : 1;
    const Member& survivor = shard.members[place];
    const auto complaints = heap_.complaints.find(survivor.server);
    const bool is_well =
        survivor.complete() && !failed(survivor) && !is_in_doubt(survivor.server) &&
        (complaints == heap_.complaints.end() || !complaints->second.active(pool_.now) ||
         complaints->second.length(pool_.now) < excused_complaints);
    return is_well && earliest_held(shard, shard.members[1 - place].server) != 0 ? &survivor
                                                                                 : nullptr;
  }

  void take_back_returned_server(Shard& shard, ShardIndex index) {
    const Member* survivor = survivor_of(shard);
    if (survivor == nullptr || !server(survivor->server).audible) return;
    Server* returned = find_returned_server(pool_, heap_, index, shard, server(survivor->server));
    if (returned == nullptr) return;
    const ServerId substitute = shard.members[survivor == shard.members.data() ? 1 : 0].server;
    placer().book(substitute, *returned, role_of(shard, substitute),
                  excess(pool_.shard_bytes(heap_, index), returned->bytes_in(heap_.id(), index)));
    server(substitute).assigned.ousted_bytes += server(substitute).bytes_in(heap_.id(), index);
    oust(shard, substitute, returned->id(), heap_.next_epoch());
  }

  /// For an uneven shard with no spare server. One may join with what it held only once the other
  /// member has pulled all that. It joins empty if the shard can spare its copy.
  bool readmit(Shard& shard, ShardIndex index, ServerId leaver) {
    const Need need = need_to_leave(leaver);
    if (!may_be_uneven(shard) || need == Need::kPlanned) return false;
    const ServerId heir = shard.members[shard.members[0].server == leaver ? 1 : 0].server;
    const KeptCopies kept(pool_, heap_, index, shard);
    std::set<ServerId> holders = servers_in(shard);
    std::erase_if(holders, [&](ServerId id) { return !could_join(shard, leaver, id, need); });
    if (!holders.empty() && first_to_fill(shard) == leaver && server(leaver).forgotten &&
        has_sound_ousted_copy(shard)) {
      relieve_forgotten_member(shard, leaver);
    }
    std::erase_if(holders, [&](ServerId id) { return !kept.can_do_without(id, leaver); });
    const auto admit = [&](ServerId holder, auto way) {
      placer().book(leaver, server(holder), role_of(shard, leaver), growth_on(holder));
      way(shard, leaver, holder, heap_.next_epoch());
      return true;
    };
    for (const ServerId holder : holders) {
      const bool is_merged = heap_.merges.contains({index, heir, holder}) &&
                             heap_.record.shards[index].find_member(heir)->source != holder;
      if (is_merged && !shard.is_set_aside(holder)) return admit(holder, admit_merged);
    }
    for (const ServerId holder : holders) {
      if (cover(shard).can_spare(holder)) return admit(holder, admit_empty);
    }
    // It may stop only while the heir is complete, so a merge would undo its own cause.
    if (server(leaver).up() && server(leaver).assigned.steps_out) return false;
    for (const ServerId holder : holders) {
      if (!shard.is_set_aside(holder) && order_merge(shard, heir, holder)) return true;
    }
    return false;
  }

  /// The other member pulls nothing while that is this one's task, which emptying it ends. Unless
  /// the shard can spare its copy, that waits until its disk has been replaced and written off.
  void relieve_forgotten_member(Shard& shard, ServerId id) {
    Server& member = server(id);
    if (cover(shard).can_spare(id) ||
        (member.outlived && member.written_off && others_suffice(shard, id))) {
      empty_copy(shard, id, heap_.next_epoch());
    } else if (member.outlived && !std::exchange(member.holds_up_others, true)) {
      pool_.actions.events.push_back(fmt::format(
          "the repair of shard {} of heap {} cannot spare the replaced disk of server {}: bring it "
          "back, add a server, or forget it again to give that up for good",
          index_, hex_id(heap_.id()), hex_id(id)));
    }
  }

  /// Without one there is nothing to pull yet, and a member that restarts may need its twin's word.
  bool has_sound_ousted_copy(const Shard& shard) const {
    return std::ranges::any_of(shard.ousted, [&](const protocol::OustedCopy& copy) {
      return shard.find_member(copy.server) == nullptr && cover(shard).is_sound(copy.server);
    });
  }

  /// Has a member pull a copy that adds no saved write to its own. False if only the other may.
  bool order_merge(Shard& shard, ServerId heir, ServerId holder) {
    Shard merging = shard;
    Member& member = *std::ranges::find(merging.members, heir, &Member::server);
    if (member.complete()) {
      lend_span(merging, member, heap_.next_epoch());
      member.since = heap_.next_epoch();
    }
    if (first_to_fill(merging) != heir) return false;
    // A fill that adds saved writes comes first.
    if (member.source == 0 || held_since(merging, member) <= merging.reach_with_source(member)) {
      member.source = holder;
      merging_member_ = heir;
    }
    shard = std::move(merging);
    return true;
  }

  /// It is filled even if it has missed no saved write, since the other member may have more.
  static void admit_merged(Shard& shard, ServerId leaver, ServerId holder, Epoch epoch) {
    oust(shard, leaver, holder, epoch);
    std::ranges::find(shard.members, holder, &Member::server)->since = epoch;
  }

  std::uint64_t growth_on(ServerId holder) const {
    return excess(pool_.shard_bytes(heap_, index_), server(holder).bytes_in(heap_.id(), index_));
  }

  /// Whether `holder` could take the leaver's place, but for its ousted copy.
  bool could_join(Shard shard, ServerId leaver, ServerId holder, Need need) {
    std::erase_if(shard.ousted, [&](const auto& span) { return span.server == holder; });
    return placer().choose(index_, shard, leaver, growth_on(holder), need, holder,
                           only_waits_for_disk(leaver)) != nullptr;
  }

  /// A lost shard has no whole copy to move, but what its members hold may yet complete one that
  /// returns. So the leaver is ousted, and kept until the others have pulled from it.
  void hand_over(Shard& shard, ShardIndex index, ServerId leaver) {
    const std::uint64_t bytes = server(leaver).bytes_in(heap_.id(), index);
    Server* target = placer().choose(index, shard, leaver, bytes, Need::kPlanned);
    if (target == nullptr) return;
    placer().book(leaver, *target, role_of(shard, leaver), bytes);
    oust(shard, leaver, target->id(), heap_.next_epoch());
  }

  /// No newcomer takes a third member's place, so its copy is useless once the other two have died.
  /// They may have, since an order can be long on its way. So it is first made the move's leaver,
  /// which costs nothing, and goes only when a whole copy has been heard from after that.
  bool ready_to_drop(Shard& shard, ServerId leaver) {
    Member& middle = shard.members[1];
    if (middle.server == leaver)
      return others_suffice(shard, leaver, std::max(shard.epoch, heap_.leaver_changed_in));
    if (!failed(middle)) {
      std::swap(middle, *std::ranges::find(shard.members, leaver, &Member::server));
      heap_.leaver_changed_in = heap_.next_epoch();
    }
    return false;
  }

  /// Returns whether it has ousted the leaver.
  bool end_move(Shard& shard) {
    if (shard.members.size() == 2 || !std::ranges::all_of(shard.members, &Member::complete) ||
        !cover(shard).is_at_hand(shard.members.front().server) ||
        !cover(shard).is_at_hand(shard.members.back().server) ||
        !ready_to_drop(shard, shard.members[1].server)) {
      return false;
    }
    oust(shard, shard.members[1].server, 0, heap_.next_epoch());
    return true;
  }

  /// Ousted copies may differ in writes that were never saved. So with no complete member, only the
  /// one that has been filling longest pulls from them, and the others from it. Zero: any may.
  ServerId first_to_fill(const Shard& shard) const {
    // What it has pulled would stay with it alone, so it keeps that task for as long as it stays.
    if (may_be_uneven(shard)) {
      const Member* first = nullptr;
      for (const Member& member : shard.members) {
        if (server(member.server).dead()) continue;
        if (first == nullptr || (member.complete() && !first->complete())) first = &member;
      }
      if (first != nullptr) return first->server;
    }
    const Member& eldest = *std::ranges::min_element(
        shard.members, {}, [&](const Member& member) { return held_since(shard, member); });
    const bool any_complete = std::ranges::any_of(shard.members, &Member::complete);
    return any_complete || failed(eldest) ? 0 : eldest.server;
  }

  void choose_sources(Shard& shard) const {
    const auto usable = [&](ServerId id) {
      return cover(shard).is_sound(id) && !shard.is_set_aside(id);
    };
    if (survivor_of(shard, kHiccup) != nullptr && awaits_return(pool_, heap_, index_, shard)) {
      for (Member& member : shard.members) member.source = 0;
      return;
    }
    const ServerId pilot = first_to_fill(shard);
    for (Member& member : shard.members) {
      if (member.complete() || member.server == merging_member_) continue;
      // One that was complete before the pilot would never get all that the pilot had pulled.
      const bool may_overtake =
          pilot != 0 && may_be_uneven(shard) && shard.find_member(pilot)->source != 0;
      member.source = best_source(shard, member, [&](ServerId id) {
        return usable(id) &&
               (pilot == 0 || pilot == member.server || (pilot == id && !may_overtake));
      });
      // With no whole copy at hand, the members still share what has been saved since.
      for (const Member& other : shard.members) {
        if (member.source != 0 || other.source != 0 || other.complete() || !usable(other.server) ||
            other.since >= held_since(shard, member)) {
          continue;
        }
        lend_span(shard, other, heap_.next_epoch());
        member.source = other.server;
      }
    }
  }

  /// Idle epochs can join a member's spans. Its fill would tell the record so, but the source's
  /// disk may never pass.
  void complete_from_own_spans(Shard& shard) const {
    if (may_be_uneven(shard)) return;
    for (const Member& member : std::vector(shard.members)) {
      if (!member.complete() && member.source == 0 && protocol::has_disk(member.server) &&
          cover(shard).is_at_hand(member.server) && held_since(shard, member) == 0 &&
          knows_it_is_whole(member.server)) {
        Shard completed = shard;
        finish_fill(completed, member.server, member.since, 0, heap_.next_epoch());
        // Once a member serves, it must be walked before a copy goes. One may just have gone.
        if (cover(completed).find_squandered_copy() == 0) shard = std::move(completed);
      }
    }
  }

  /// Whether its disk has a record in which its spans are joined. Without one, a complete member
  /// that restarts would seem to have forgotten a fill.
  bool knows_it_is_whole(ServerId id) const {
    const protocol::HeapReport* report = server(id).report_on(heap_.id());
    if (report == nullptr || !heap_.published || report->epoch != heap_.published->epoch)
      return false;
    const Shard& known = heap_.published->shards[index_];
    const Member* member = known.find_member(id);
    return member != nullptr && held_since(known, *member) == 0;
  }

  Server* misplaced_member(const Shard& shard) const {
    Server& first = server(shard.members[0].server);
    Server& second = server(shard.members[1].server);
    if (first.assigned.draining) return &first;
    return second.assigned.draining || pool_.too_close(first, second) ? &second : nullptr;
  }

  void move_away(ShardIndex index, Server& leaver) {
    // Room that turns up goes to a waiting repair first.
    if (pool_.repair_stranded.active(pool_.now)) return;
    // Only its targets limit a drain, so that as many as possible pull at once.
    if (!leaver.assigned.draining && busy_moving(leaver)) return;
    const Shard& shard = heap_.record.shards[index];
    const std::uint64_t bytes = pool_.shard_bytes_with_credit(heap_, index);
    Server* target = placer().choose(index, shard, leaver.id(), bytes, Need::kPlanned);
    if (target != nullptr) {
      if (!busy_moving(*target)) move_copy(pool_, placer(), heap_, index, leaver, *target);
    } else if (leaver.assigned.draining) {
      leaver.assigned.found_no_room_at = pool_.now;
      pool_.stranded.extend(pool_.now);
    }
  }

  Pool& pool_;
  Heap& heap_;
  std::optional<Placer> placer_;
  ShardIndex index_ = 0;         // Of the shard being visited.
  ServerId merging_member_ = 0;  // Of the shard being mended. Its source has been chosen.
  bool never_written_ = false;   // Of the shard being mended, whose newcomers then lack nothing.
};

}  // namespace

bool review_shards(Pool& pool, Heap& heap) {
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
  return settled;
}

}  // namespace farheap::coordinator
