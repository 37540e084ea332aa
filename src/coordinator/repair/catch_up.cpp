#include "coordinator/repair/catch_up.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "coordinator/placement/placement.hpp"
#include "coordinator/placement/ration.hpp"
#include "coordinator/state/cover.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/released_copy.hpp"

namespace farheap::coordinator {
namespace {

/// A server that has been heard for longer was ousted for some other fault than its absence.
constexpr Duration kReturnIsRecentFor = std::chrono::seconds(30);
/// By then its copies have passed or rolled back, unless they cannot.
constexpr Duration kReadyAfterReturn = std::chrono::seconds(5);

}  // namespace

bool is_expected_back(const Server& server, Instant now) {
  if (now >= server.awaited_until || server.given_up() || server.superseded ||
      server.assigned.draining || server.has_failed_drive()) {
    return false;
  }
  if (server.audible && server.assigned.steps_out) return true;
  if (now < server.avoided_until && !server.wants_to_stop) return false;
  if (server.audible) return now - server.audible_since < kReadyAfterReturn;
  return server.has_disk() || server.liveness != Liveness::kGone;
}

ServerId find_returned_server(const Pool& pool, const Heap& heap, ShardIndex index,
                              const protocol::Shard& shard, const Server& survivor) {
  const Cover cover(pool.roster, heap, index, shard);
  for (const protocol::OustedCopy& copy : shard.ousted) {
    const ServerId id = copy.server;
    const Server& server = pool.roster.at(id);
    const Duration back_for = pool.now - server.audible_since;
    const bool is_back = server.takes_shards() && back_for < kReturnIsRecentFor &&
                         !server.is_avoided(pool.now) &&
                         !heap.had_trouble_with(id, back_for, pool.now);
    if (!is_back || copy.since != 0 || shard.find_member(id) != nullptr || !cover.is_at_hand(id) ||
        has_too_many_spans(shard, id) || pool.too_close(server, survivor)) {
      continue;
    }
    const std::uint64_t growth =
        excess(pool.shard_bytes(heap, index), server.bytes_in(heap.id(), index));
    if (has_room(server, growth, true)) return id;
  }
  return 0;
}

bool awaits_return(const Pool& pool, const Heap& heap, ShardIndex index,
                   const protocol::Shard& shard, std::set<ServerId>& no_longer_awaited) {
  const auto is_awaited = [&](const protocol::OustedCopy& copy) {
    return copy.since == 0 && !may_be_erased(copy) && shard.find_member(copy.server) == nullptr &&
           is_expected_back(pool.roster.at(copy.server), pool.now);
  };
  if (std::ranges::none_of(shard.ousted, is_awaited)) return false;
  const Cover cover(pool.roster, heap, index, shard);
  const auto is_second_copy = [&](ServerId id) {
    const Server& server = pool.roster.at(id);
    const protocol::Member* member = shard.find_member(id);
    if ((member != nullptr && member->complete()) || lacks_copy(server, heap, index)) return false;
    return is_expected_back(server, pool.now) || (cover.is_sound(id) && !server.assigned.draining);
  };
  if (!covered(shard, is_second_copy, heap.next_epoch())) return false;
  // A drain cannot move the shard until it has two complete members.
  const auto is_being_drained = [&](const protocol::Member& member) {
    return pool.roster.at(member.server).assigned.draining;
  };
  if (std::ranges::any_of(shard.members, is_being_drained)) return false;
  const auto is_short_of_room = [&](const protocol::Member& member) {
    return pool.roster.at(member.server).latest.is_short_of_tombstone_room;
  };
  for (const protocol::OustedCopy& copy : shard.ousted) {
    if (!is_awaited(copy)) continue;
    if (std::ranges::none_of(shard.members, is_short_of_room)) return true;
    no_longer_awaited.insert(copy.server);
  }
  return false;
}

void stop_awaiting(Pool& pool, Server& server) {
  server.awaited_until = {};
  pool.actions.events.push_back(fmt::format(
      "the shards of server {} are repaired without it, since their tombstones need the room",
      server.about.address));
}

}  // namespace farheap::coordinator
