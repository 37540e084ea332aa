#include "coordinator/spans.hpp"

#include <algorithm>
#include <limits>
#include <tuple>
#include <utility>

namespace farheap::coordinator {

using protocol::Epoch;
using protocol::Member;
using protocol::OustedCopy;
using protocol::ServerId;
using protocol::Shard;

namespace {

/// Where a span that starts at `since` starts once the usable ousted copies are merged into it.
Epoch reach(const Shard& shard, Epoch since, const ServerTest& usable) {
  for (bool extended = true; extended && since > 0;) {
    extended = false;
    for (const OustedCopy& copy : shard.ousted) {
      if (copy.since < since && copy.until >= since && usable(copy.server)) {
        since = copy.since;
        extended = true;
      }
    }
  }
  return since;
}

}  // namespace

bool covered(const Shard& shard, const ServerTest& usable) {
  Epoch since = std::numeric_limits<Epoch>::max();
  for (const Member& member : shard.members) {
    if (usable(member.server)) since = std::min(since, member.since);
  }
  return reach(shard, since, usable) == 0;
}

ServerId best_source(const Shard& shard, const Member& member, const ServerTest& usable) {
  ServerId best = 0;
  std::tuple best_rank(member.since, false, false);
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
    if (copy.until >= member.since && copy.server != member.server)
      consider(copy.server, copy.since, true);
  }
  return best;
}

void finish_fill(Shard& shard, ServerId server, Epoch since, ServerId source) {
  const auto member = std::ranges::find(shard.members, server, &Member::server);
  if (member == shard.members.end() || *member != Member{server, since, source}) return;
  const Member* peer = shard.find_member(source);
  const auto merged = [&](ServerId id) { return id == source || id == server; };
  *member = {server, peer != nullptr && peer->complete() ? 0 : reach(shard, since, merged)};
}

void oust(Shard& shard, ServerId server, ServerId replacement, Epoch epoch) {
  const auto member = std::ranges::find(shard.members, server, &Member::server);
  shard.ousted.push_back({server, member->since, epoch});
  if (replacement == 0) {
    shard.members.erase(member);
    return;
  }
  *member = {replacement, reach(shard, epoch, [&](ServerId id) { return id == replacement; })};
  // Only its oldest span stays on record, so that a server that comes and goes cannot swell it.
  bool seen = false;
  std::erase_if(shard.ousted, [&](const OustedCopy& copy) {
    return copy.server == replacement && std::exchange(seen, true);
  });
}

void begin_move(Shard& shard, ServerId from, ServerId to, Epoch epoch) {
  const bool preferred = shard.members.front().server == from;
  // Reads go to the first member, so the second is the one with time to be a source.
  const Member newcomer{to, epoch, shard.members.back().server};
  shard.members.insert(preferred ? shard.members.begin() : shard.members.end(), newcomer);
}

}  // namespace farheap::coordinator
