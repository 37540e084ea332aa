#include "coordinator/state/spans.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "protocol/disk_id.hpp"
#include "protocol/returned_copy.hpp"

namespace farheap::coordinator {

using protocol::Epoch;
using protocol::Member;
using protocol::OustedCopy;
using protocol::ServerId;
using protocol::Shard;

namespace {

/// Where the span starts of a server that joins in that epoch.
Epoch start_on_joining(const Shard& shard, ServerId server, Epoch epoch) {
  if (!protocol::has_disk(server))
    return shard.reach(epoch, [&](ServerId id) { return id == server; });
  // It knows of its last span, but may not have heard that earlier ones have joined that.
  Epoch since = epoch;
  for (const OustedCopy& copy : shard.ousted) {
    if (copy.server == server) since = copy.until >= epoch ? copy.since : epoch;
  }
  return since;
}

}  // namespace

bool has_too_many_spans(const Shard& shard, ServerId id) {
  return std::cmp_greater_equal(std::ranges::count(shard.ousted, id, &OustedCopy::server),
                                kMostSpansOfAServer);
}

Epoch held_between(const Shard& shard, const ServerTest& usable, Epoch unused) {
  Epoch since = unused;
  for (const Member& member : shard.members) {
    if (usable(member.server)) since = std::min(since, member.since);
  }
  return shard.reach(since, usable);
}

bool covered(const Shard& shard, const ServerTest& usable, Epoch unused) {
  return held_between(shard, usable, unused) == 0;
}

std::set<ServerId> servers_in(const Shard& shard) {
  std::set<ServerId> holders;
  for (const Member& member : shard.members) holders.insert(member.server);
  for (const OustedCopy& copy : shard.ousted) holders.insert(copy.server);
  return holders;
}

Epoch held_since(const Shard& shard, const Member& member) {
  return shard.reach(member.since, [&](ServerId id) { return id == member.server; });
}

bool bridge_idle_epochs(Shard& shard, Epoch since, Epoch until) {
  bool grown = false;
  for (OustedCopy& copy : shard.ousted) {
    if (copy.until < since || copy.until >= until) continue;
    copy.until = until;
    grown = true;
  }
  return grown;
}

Epoch latest_end(const Shard& shard, const OustedCopy& copy) {
  Epoch end = std::numeric_limits<Epoch>::max();
  for (const Member& member : shard.members) {
    if (may_be_erased(copy) && !member.complete()) end = std::min(end, member.since - 1);
  }
  return end;
}

void detach_released_copies(Shard& shard) {
  for (OustedCopy& copy : shard.ousted) copy.until = std::min(copy.until, latest_end(shard, copy));
}

void list_as_released(const Shard& shard, const OustedCopy& whole, protocol::OustedCopies& list) {
  const auto add = [&](Epoch since, Epoch until) {
    list.push_back({whole.server, since, until, protocol::CopyPhase::kReleased});
  };
  if (!protocol::has_disk(whole.server)) return add(0, whole.until);
  for (const OustedCopy& span : shard.ousted) {
    if (span.server == whole.server) add(span.since, std::max(span.until, whole.until));
  }
}

void lend_span(Shard& shard, const Member& lender, Epoch epoch) {
  shard.ousted.push_back({lender.server, lender.since, epoch});
}

ServerId best_source(const Shard& shard, const Member& member, const ServerTest& usable) {
  const Epoch held = held_since(shard, member);
  ServerId best = 0;
  std::tuple best_rank(std::max<Epoch>(held, 1), false, false);
  const auto consider = [&](ServerId server, Epoch since, bool ousted) {
    const std::tuple rank(since, ousted, server != member.source);
    if (rank < best_rank && usable(server)) {
      best = server;
      best_rank = rank;
    }
  };
  // A filling member is no source: its span could grow while it is being read.
  for (const Member& other : shard.members) {
    if (other.complete()) consider(other.server, 0, false);
  }
  for (const OustedCopy& copy : shard.ousted) {
    if (copy.until >= held && copy.server != member.server) consider(copy.server, copy.since, true);
  }
  return best;
}

void finish_fill(Shard& shard, ServerId server, Epoch since, ServerId source, Epoch epoch,
                 Epoch recorded_since) {
  const auto member = std::ranges::find(shard.members, server, &Member::server);
  if (member == shard.members.end() || *member != Member{server, since, source}) return;
  const bool had_ousted_copy = shard.find_ousted(server) != nullptr;
  const Epoch reached = shard.reach_with_source(*member);
  // A copy can be pulled from before the shard is found again. Only the mark then keeps it uneven.
  if (shard.lost && may_be_uneven(shard) && reached == 0) mark_returned_copies(shard);
  *member = {server, std::max(reached, recorded_since)};
  if (reached < held_since(shard, *member))
    shard.ousted.insert(shard.ousted.begin(), OustedCopy{server, reached, member->since});
  if (!had_ousted_copy) return;
  // Others may have pulled from its ousted copy, and must not be credited with what it has now.
  // A later `since` starts a fill over, and the span that it leaves out stays on record.
  for (Member& other : shard.members) {
    if (other.server == server || other.complete() || other.since == epoch) continue;
    shard.ousted.push_back({other.server, other.since, epoch});
    other.since = epoch;
  }
}

void oust(Shard& shard, ServerId server, ServerId replacement, Epoch epoch) {
  const auto member = std::ranges::find(shard.members, server, &Member::server);
  FARHEAP_CHECK(member != shard.members.end());
  shard.ousted.push_back({server, member->since, epoch});
  if (replacement == 0) {
    shard.members.erase(member);
    return;
  }
  *member = {replacement, start_on_joining(shard, replacement, epoch)};
  if (may_be_uneven(shard)) std::rotate(member, member + 1, shard.members.end());
}

void put_eldest_first(Shard& shard) {
  const auto rank = [&](const Member& member) {
    const Epoch held = held_since(shard, member);
    return std::pair(earliest_held(shard, member.server) == held, held);
  };
  if (shard.members.size() == 2 && rank(shard.members[1]) < rank(shard.members[0]))
    std::swap(shard.members[0], shard.members[1]);
}

void give_up_old_copies(Shard& shard) {
  shard.ousted.clear();
  for (Member& member : shard.members) member.source = 0;
}

void mark_returned_copies(Shard& shard) {
  for (OustedCopy& copy : shard.ousted) {
    if (is_set_aside(copy.phase)) continue;
    copy.phase = protocol::CopyPhase::kReturned;
    copy.cutoff.reset();
  }
}

void admit_empty(Shard& shard, ServerId leaver, ServerId holder, Epoch epoch) {
  oust(shard, leaver, holder, epoch);
  std::erase_if(shard.ousted, [&](const OustedCopy& copy) { return copy.server == holder; });
  std::ranges::find(shard.members, holder, &Member::server)->since = epoch;
  // That may have been the last copy with the mark.
  if (!shard.lost) mark_returned_copies(shard);
}

void empty_copy(Shard& shard, ServerId server, Epoch epoch) {
  const bool had_mark = has_returned_copies(shard);
  std::erase_if(shard.ousted, [&](const OustedCopy& copy) { return copy.server == server; });
  if (had_mark) mark_returned_copies(shard);
  for (Member& member : shard.members) {
    if (member.source == server) member.source = 0;
  }
  shard.epoch = epoch;
  const auto member = std::ranges::find(shard.members, server, &Member::server);
  if (member == shard.members.end()) return;
  *member = {server, epoch};
  if (may_be_uneven(shard)) std::rotate(member, member + 1, shard.members.end());
}

void empty_doubted_copy(Shard& shard, ServerId server, Epoch epoch) {
  const Epoch idle_since = shard.epoch;
  // That its span starts later than before is how the server knows.
  const bool starts_later = idle_since > earliest_held(shard, server);
  empty_copy(shard, server, epoch);
  const auto member = std::ranges::find(shard.members, server, &Member::server);
  if (member != shard.members.end() && starts_later && !shard.lost) member->since = idle_since;
}

void begin_move(Shard& shard, ServerId from, ServerId to, Epoch epoch, bool spares_leaver) {
  FARHEAP_CHECK(shard.members.size() == 2 && shard.holds(from) && !shard.holds(to));
  const bool preferred = shard.members.front().server == from;
  // Reads go to the first member, so the second is the one with time to be a source.
  const Member& source = spares_leaver && !preferred ? shard.members.front() : shard.members.back();
  const Member newcomer{to, epoch, source.server};
  shard.members.insert(preferred ? shard.members.begin() : shard.members.end(), newcomer);
}

}  // namespace farheap::coordinator
