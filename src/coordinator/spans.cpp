#include "coordinator/spans.hpp"

#include <algorithm>
#include <limits>
#include <tuple>

namespace farheap::coordinator {

using protocol::Epoch;
using protocol::Member;
using protocol::OustedCopy;
using protocol::ServerId;
using protocol::Shard;

bool covered(const Shard& shard, const ServerTest& usable) {
  Epoch since = std::numeric_limits<Epoch>::max();
  for (const Member& member : shard.members) {
    if (usable(member.server)) since = std::min(since, member.since);
  }
  for (bool extended = true; extended && since > 0;) {
    extended = false;
    for (const OustedCopy& copy : shard.ousted) {
      if (copy.since < since && copy.until >= since && usable(copy.server)) {
        since = copy.since;
        extended = true;
      }
    }
  }
  return since == 0;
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
    if (copy.until >= member.since) consider(copy.server, copy.since, true);
  }
  return best;
}

void finish_fill(Shard& shard, ServerId server, Epoch since, ServerId source) {
  const auto member = std::ranges::find(shard.members, server, &Member::server);
  if (member == shard.members.end() || *member != Member{server, since, source}) return;
  if (const OustedCopy* copy = shard.find_ousted(source)) {
    *member = {server, std::min(since, copy->since)};
  } else if (const Member* peer = shard.find_member(source); peer != nullptr && peer->complete()) {
    *member = {server};
  }
}

void oust(Shard& shard, ServerId server, ServerId replacement, Epoch epoch) {
  const auto member = std::ranges::find(shard.members, server, &Member::server);
  std::erase_if(shard.ousted, [&](const OustedCopy& copy) { return copy.server == replacement; });
  shard.ousted.push_back({server, member->since, epoch});
  if (replacement != 0) {
    *member = {replacement, epoch};
  } else {
    shard.members.erase(member);
  }
}

void begin_move(Shard& shard, ServerId from, ServerId to, Epoch epoch) {
  const bool preferred = shard.members.front().server == from;
  // Reads go to the first member, so the second is the one with time to be a source.
  const Member newcomer{to, epoch, shard.members.back().server};
  shard.members.insert(preferred ? shard.members.begin() : shard.members.end(), newcomer);
}

}  // namespace farheap::coordinator
