#include "coordinator/repair/kept_copies.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator/repair/restarts.hpp"
#include "coordinator/repair/twin_checks.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/released_copy.hpp"
#include "protocol/returned_copy.hpp"

namespace farheap::coordinator {
namespace {

using protocol::CopyPhase;
using protocol::Member;
using protocol::OustedCopy;

/// By then a server that still has its released copy cannot reach the members, though they run.
constexpr Duration kReleaseEndsAfter = std::chrono::seconds(3);
constexpr Duration kOwnersWordAwaitedFor = std::chrono::seconds(2);
/// A lost shard would otherwise collect a span with each later death.
constexpr std::size_t kMostSpansWithTheDead = 16;

}  // namespace

// Only the record remembers why an earlier leader found the shard lost, so that stands until the
// servers that could undo it are heard. A copy that was not yet known to be whole was no reason.
bool KeptCopies::may_exist(ServerId id) const {
  const Server& holder = server(id);
  const bool is_news = (holder.reported && holder.heard_at >= facts_.pool.elected_at) ||
                       heap_.vouched_copies.contains({index_, id});
  return !holder.given_up() && !lacks_copy(holder, heap_, index_) &&
         (!shard_.lost || (is_news && !facts_.is_in_doubt(id)));
}

bool KeptCopies::has_member_in_doubt() const {
  return std::ranges::any_of(shard_.members,
                             [&](const Member& one) { return facts_.is_in_doubt(one.server); });
}

bool KeptCopies::is_lost() const {
  const auto counts = [&](ServerId id) {
    return may_exist(id) || (!shard_.lost && awaits_load(server(id), heap_, index_));
  };
  return !covered(shard_, counts, heap_.next_epoch());
}

bool KeptCopies::is_lost_without_unloaded() const {
  return !covered(shard_, [&](ServerId id) { return may_exist(id); }, heap_.next_epoch());
}

bool KeptCopies::is_last_resort(ServerId holder) const {
  return !covered(shard_, [&](ServerId id) { return id != holder && may_exist(id); });
}

bool KeptCopies::awaits_owner() {
  const auto is_dead = [&](const Member& member) { return server(member.server).dead(); };
  const auto may_be_whole = [&](const OustedCopy& copy) {
    return copy.since == 0 && may_exist(copy.server);
  };
  // A heap's first owner may have saved nothing at all.
  const bool worth_asking =
      heap_.record.owner_epoch == 1 || std::ranges::any_of(shard_.ousted, may_be_whole);
  if (shard_.lost || heap_.owner_link == 0 || !worth_asking ||
      std::ranges::none_of(shard_.members, is_dead) || !is_lost()) {
    plan_.question.reset();
    return false;
  }
  if (!plan_.question) plan_.question = Question{facts_.pool.now};
  Question& question = *plan_.question;
  // The owner knows a question by an epoch that has changed while the members have not.
  if (question.epoch == 0 && shard_.epoch < heap_.next_epoch()) {
    question.epoch = shard_.epoch = heap_.next_epoch();
  }
  return !question.answered && facts_.pool.now - question.arose_at < kOwnersWordAwaitedFor;
}

bool KeptCopies::is_current(ServerId id) const { return facts_.has_reported(id, shard_.epoch); }

const protocol::CopyReport& KeptCopies::report_from(ServerId id) const {
  return server(id).copy_report(heap_.id(), index_);
}

bool KeptCopies::is_listed_by(ServerId id) const {
  const protocol::HeapReport* report = server(id).report_on(heap_.id());
  return report != nullptr &&
         std::ranges::count(report->shards, index_, &protocol::ShardUsage::shard) > 0;
}

bool KeptCopies::keeps_its_copy(ServerId id) const { return is_current(id) && is_listed_by(id); }

bool KeptCopies::is_vouched_for(const OustedCopy& copy) const {
  return std::ranges::any_of(shard_.members, [&](const Member& member) {
    const Epoch since = report_from(member.server).idle_since;
    return since != 0 && since <= copy.until && is_current(member.server);
  });
}

bool KeptCopies::may_be_whole(const OustedCopy& copy) const {
  const auto has_spoken = [&](const Member& member) { return is_current(member.server); };
  return !server(copy.server).given_up() &&
         (copy.until >= heap_.ownerless_since() || is_vouched_for(copy) ||
          !std::ranges::all_of(shard_.members, has_spoken));
}

void KeptCopies::hear_members() {
  const Epoch ownerless_since = heap_.ownerless_since();
  bool worth_asking = false;
  for (OustedCopy& copy : shard_.ousted) {
    if (copy.until >= ownerless_since || !is_vouched_for(copy)) continue;
    copy.until = std::max(copy.until, std::min(shard_.epoch, latest_end(shard_, copy)));
    worth_asking = true;
  }
  // Their word on an epoch is final only once it is over, so the owner's last one is ended.
  if (worth_asking && shard_.epoch < ownerless_since &&
      !facts_.pool.catalog.owner_is_in_sight(heap_)) {
    shard_.epoch = heap_.next_epoch();
  }
}

void KeptCopies::hear_holders() {
  std::set<ServerId> heard;
  for (const OustedCopy& copy : protocol::OustedCopies(shard_.ousted)) {
    if (!is_set_aside(copy.phase) || !heard.insert(copy.server).second) continue;
    may_be_erased(copy) ? hear_released(copy) : hear_rolling_back(copy);
  }
}

void KeptCopies::hear_rolling_back(const OustedCopy& copy) {
  if (!is_current(copy.server)) return;
  const auto& rollback = report_from(copy.server).rollback;
  if (!rollback) {
    plan_.events.push_back(fmt::format(
        "server {} cannot take back unsaved writes to shard {} of heap {}, so its copy goes",
        server(copy.server).about.address, index_, hex_id(heap_.id())));
    plan_.dropped.push_back(copy.server);
    erase(copy.server);
    return;
  }
  // A copy that lacks some values is the last resort, or it could displace one that has them.
  if (rollback->is_whole || is_last_resort(copy.server)) {
    mark(copy.server, CopyPhase::kRolledBack, copy.cutoff);
  }
}

void KeptCopies::hear_released(const OustedCopy& copy) {
  const Server& holder = server(copy.server);
  const auto heard = [&](const Member& one) { return server(one.server).audible; };
  if (holder.audible && holder.reported && !is_listed_by(copy.server)) {
    erase(copy.server);
  } else if (!is_released(copy)) {
    // An owner may have levelled the members without it. Admitted again, it would bring back the
    // unsaved writes of the owner before.
    const bool no_owner_since = copy.until >= heap_.next_epoch();
    if (keeps_its_copy(copy.server) && (no_owner_since || is_last_resort(copy.server))) {
      mark(copy.server, CopyPhase::kOusted);
    }
  } else if (cover().count_serving() < 2 || cover().awaits_mend()) {
    mark(copy.server, CopyPhase::kRecalled);
    shard_.epoch = heap_.next_epoch();
  } else if (std::ranges::all_of(shard_.members, heard) && cover().can_spare(copy.server)) {
    const bool overdue =
        is_current(copy.server) && facts_.pool.now - heap_.released_at >= kReleaseEndsAfter;
    // Not in the same record as the release, which may wait for etcd while the members die.
    const bool silent = !holder.up() && heap_.seen_through >= shard_.epoch;
    if ((overdue || silent) && !may_be_whole(copy)) erase(copy.server);
  }
}

bool KeptCopies::has_mended(ServerId leaver, ServerId member) {
  plan_.scrubs.push_back({leaver, member});
  return coordinator::has_mended(facts_.pool.roster, server(leaver), server(member), heap_, index_);
}

void KeptCopies::follow_mends() {
  if (cover().awaits_mend() && !shard_.ousted.empty()) {
    plan_.maybe_unmended = true;
  } else if (plan_.maybe_unmended) {
    const auto walked = std::ranges::find_if(
        shard_.members, [&](const Member& one) { return cover().serves(one); });
    if (walked != shard_.members.end() && has_mended(walked->server, walked->server))
      plan_.maybe_unmended = false;
  }
}

void KeptCopies::drop_needless() {
  follow_mends();
  if (!cover().is_at_hand(shard_.members.front().server) ||
      !cover().is_at_hand(shard_.members.back().server) || has_member_in_doubt()) {
    return;
  }
  if (!std::ranges::all_of(shard_.members, &Member::complete)) {
    drop_covered_spans();
    drop_for_tombstones();
    return give_up_for_good();
  }
  if (plan_.maybe_unmended) {
    std::erase_if(shard_.ousted,
                  [&](const OustedCopy& copy) { return server(copy.server).given_up(); });
    return;
  }
  protocol::OustedCopies kept;
  for (const OustedCopy& copy : shard_.ousted) {
    if (is_released(copy)) {
      kept.push_back(copy);
    } else if (shard_.find_member(copy.server) == nullptr) {
      plan_.dropped.push_back(copy.server);
      const auto is_own = [&](ServerId id) { return id == copy.server; };
      if ((copy.phase == CopyPhase::kOusted || may_be_erased(copy)) &&
          shard_.reach(copy.since, is_own) == 0 && may_be_whole(copy)) {
        std::erase_if(kept, [&](const OustedCopy& earlier) { return is_own(earlier.server); });
        list_as_released(shard_, copy, kept);
      }
    }
  }
  if (std::ranges::ssize(kept) > std::ranges::count_if(shard_.ousted, protocol::is_released)) {
    shard_.epoch = heap_.next_epoch();
    plan_.releases_copy = true;
  }
  shard_.ousted = std::move(kept);
}

void KeptCopies::drop_covered_spans() {
  Epoch held_by_all = 0;
  for (const Member& member : shard_.members) {
    held_by_all = std::max(held_by_all, held_since(shard_, member));
  }
  const protocol::Shard before = shard_;
  const Cover earlier(facts_.pool.roster, heap_, index_, before, plan_.maybe_unmended);
  std::erase_if(shard_.ousted, [&](const OustedCopy& copy) {
    if (const Member* own = before.find_member(copy.server)) {
      return copy.since >= std::max(held_by_all, own->since);
    }
    if (server(copy.server).dead() && copy.since > 0 &&
        before.ousted.size() > kMostSpansWithTheDead) {
      return true;
    }
    // A server's spans share one memory, so they go together.
    return earliest_held(before, copy.server) >= held_by_all && earlier.can_spare(copy.server);
  });
}

// A repair from a complete member needs no tombstones but for the copies that it has replaced.
void KeptCopies::drop_for_tombstones() {
  const auto is_short_of_room = [&](const Member& member) {
    return server(member.server).latest.is_short_of_tombstone_room;
  };
  if (shard_.lost || has_returned_copies(shard_) ||
      std::ranges::none_of(shard_.members, is_short_of_room)) {
    return;
  }
  protocol::Shard without = shard_;
  std::erase_if(without.ousted, [&](const OustedCopy& copy) { return server(copy.server).dead(); });
  if (!without.may_have_stale_copy()) shard_ = std::move(without);
}

// Members keep every tombstone for as long as the record names a copy that could bring back what
// they erased. Once they have no room for more, erasures wait. A forgotten server may still have
// the last copy, so only an operator who has been told of that ends the wait.
void KeptCopies::give_up_for_good() {
  const auto is_out_of_room = [&](const Member& member) {
    return report_from(member.server).is_out_of_room && is_current(member.server);
  };
  if (!shard_.lost || shard_.ousted.empty() ||
      std::ranges::none_of(shard_.members, is_out_of_room)) {
    return;
  }
  const auto may_return = [&](ServerId id) { return server(id).may_return(); };
  if (covered(shard_, may_return, heap_.next_epoch())) {
    for (const OustedCopy& copy : shard_.ousted) {
      if (server(copy.server).up() || !may_return(copy.server) ||
          !note_blocker(facts_, plan_, copy.server)) {
        continue;
      }
      plan_.events.push_back(fmt::format(
          "erasures in lost shard {} of heap {} wait for server {}, which may have its last copy: "
          "bring it back, or forget it again to give that up for good",
          index_, hex_id(heap_.id()), hex_id(copy.server)));
    }
    return;
  }
  plan_.events.push_back(
      fmt::format("lost shard {} of heap {} has no room for more erasures, so its old copies are "
                  "given up for good",
                  index_, hex_id(heap_.id())));
  give_up_old_copies(shard_);
}

// Servers that die together are not missed together.
bool KeptCopies::outlives(ServerId id, ServerId leaver) const {
  return cover().is_at_hand(id) &&
         server(id).steadily_heard_since(server(leaver).audible ? Instant{}
                                                                : server(leaver).heard_at);
}

void KeptCopies::make_way(ServerId leaver, const ServerTest& admit) {
  const auto heir = std::ranges::find_if(shard_.members, [&](const Member& member) {
    return member.complete() && is_current(member.server) && outlives(member.server, leaver);
  });
  if (heir == shard_.members.end() || cover().is_being_mended()) return;
  for (const OustedCopy& copy : protocol::OustedCopies(shard_.ousted)) {
    if (!is_set_aside(copy.phase) || !server(copy.server).audible) continue;
    const auto& rollback = report_from(copy.server).rollback;
    const bool lacks_values = rollback && !rollback->is_whole;
    const bool stays_recalled =
        is_recalled(copy) && keeps_its_copy(copy.server) && server(copy.server).takes_shards();
    if ((!lacks_values && !stays_recalled) || !is_current(copy.server) ||
        !has_mended(copy.server, heir->server)) {
      continue;
    }
    const protocol::OustedCopies unmarked = shard_.ousted;
    if (lacks_values) {
      mark(copy.server, CopyPhase::kRolledBack, copy.cutoff);
    } else if (rollback && rollback->level_through >= heap_.record.owner_epoch) {
      mark(copy.server, CopyPhase::kOusted);
    }
    if (admit(copy.server)) return;
    // In an uneven shard, the other member must be able to pull it first.
    if (!may_be_uneven(shard_)) shard_.ousted = unmarked;
  }
}

bool KeptCopies::can_do_without(ServerId holder, ServerId leaver) const {
  return cover().holds_since(earliest_held(shard_, holder), [&](ServerId id) {
    return id != holder && id != leaver && shard_.find_member(id) != nullptr &&
           outlives(id, leaver);
  });
}

void KeptCopies::mark(ServerId id, CopyPhase phase, std::optional<protocol::Version> cutoff) {
  for (OustedCopy& span : shard_.ousted) {
    if (span.server != id) continue;
    span.phase = phase;
    span.cutoff = cutoff;
  }
}

void KeptCopies::erase(ServerId id) {
  std::erase_if(shard_.ousted, [&](const OustedCopy& copy) { return copy.server == id; });
}

}  // namespace farheap::coordinator
