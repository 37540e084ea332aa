#include "coordinator/repair/departure.hpp"

#include <fmt/core.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <vector>

#include "coordinator/placement/space.hpp"
#include "coordinator/state/cover.hpp"
#include "coordinator/state/spans.hpp"

namespace farheap::coordinator {
namespace {

/// A drain that has moved nothing for this long has met shards that fit nowhere.
constexpr Duration kStuckAfter = std::chrono::seconds(15);

bool drain_is_stuck(const Pool& pool, const Server& server) {
  return server.assigned.draining && server.assigned.transfers == 0 &&
         pool.now - std::max(server.assigned.transferring_at, pool.elected_at) >= kStuckAfter;
}

/// Another server that is on its way out, or has ended lately and has no successor yet.
const Server* expected_back(Pool& pool, const Server& leaver, bool even_if_stuck) {
  for (const auto& [id, server] : pool.roster.servers()) {
    if (&server == &leaver) continue;
    const bool absent = !server.up() && !server.forgotten &&
                        pool.now - server.heard_at < kExpectedBackFor &&
                        !pool.roster.hears_at(server.about.address);
    const bool leaving = server.up() && server.stop_asked_at && server.assigned.draining &&
                         (even_if_stuck || !drain_is_stuck(pool, server));
    if (absent || leaving || (server.up() && server.assigned.steps_out)) return &server;
  }
  return nullptr;
}

/// Whether the server has no permission to go: this leader has given it none, and it has gone on
/// running since it stopped listening to earlier leaders.
bool will_stay(const Pool& pool, const Server& server, const Server& leaver) {
  return !server.assigned.let_go && !server.assigned.steps_out && !server.restarting &&
         server.shown_roll.term == pool.term &&
         server.steadily_heard_since(std::max(*leaver.stop_asked_at, server.shown_roll.term_since));
}

/// The other members that are at hand, will stay, and hold all that the leaver does. If its disk
/// has failed, and is not just full, they must have one that works, or one crash would lose the
/// shard.
std::vector<const Server*> heirs_of(Pool& pool, const Server& leaver, const Heap& heap,
                                    ShardIndex index) {
  const protocol::Shard& shard = heap.record.shards[index];
  const Cover cover(pool.roster, heap, index);
  std::vector<const Server*> heirs;
  for (const protocol::Member& member : shard.members) {
    const Server& other = pool.roster.at(member.server);
    const bool holds_all =
        member.complete() ||
        (shard.lost && held_since(shard, member) <= earliest_held(shard, leaver.id()));
    if (&other != &leaver && holds_all && cover.is_at_hand(member.server) &&
        will_stay(pool, other, leaver) &&
        (!leaver.latest.disk_failed || leaver.latest.disk_is_only_full ||
         other.has_working_disk())) {
      heirs.push_back(&other);
    }
  }
  return heirs;
}

/// Counts those of the server's shards that pass `test(heap, index)`.
template <class Test>
std::size_t count_held_shards(Pool& pool, const Server& server, Test test) {
  std::size_t count = 0;
  for (const auto& [id, copies] : server.assigned.copies_by_heap) {
    const Heap& heap = *pool.catalog.find(id);
    for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
      if (heap.record.shards[index].holds(server.id()) && test(heap, index)) ++count;
    }
  }
  return count;
}

/// The shards that keep the leaver from going. A lost one does too, unless its gap is beyond doubt.
std::size_t count_needed_copies(Pool& pool, const Server& leaver, bool twin_suffices) {
  const auto may_return = [&](ServerId id) { return pool.roster.at(id).may_return(); };
  return count_held_shards(pool, leaver, [&](const Heap& heap, ShardIndex index) {
    const protocol::Shard& shard = heap.record.shards[index];
    const bool spare = (shard.lost && !covered(shard, may_return)) ||
                       (twin_suffices && !heirs_of(pool, leaver, heap, index).empty());
    return !spare || !pool.confirmed(heap);
  });
}

/// Nothing passes on an old part of a lost shard, so its holder waits for the forgotten servers
/// that have the rest. This tells an operator how to end that wait, or is empty if there is none.
std::string name_forgotten_holders(Pool& pool, const Server& leaver) {
  if (pool.now - *leaver.stop_asked_at < kStuckAfter) return {};
  const auto may_return = [&](ServerId id) { return pool.roster.at(id).may_return(); };
  std::set<std::string> names;
  count_held_shards(pool, leaver, [&](const Heap& heap, ShardIndex index) {
    const protocol::Shard& shard = heap.record.shards[index];
    if (!shard.lost || !covered(shard, may_return) || !heirs_of(pool, leaver, heap, index).empty())
      return false;
    for (const ServerId id : servers_in(shard)) {
      Server& holder = pool.roster.at(id);
      if (!holder.forgotten || !holder.may_return()) continue;
      holder.holds_up_others = true;
      names.insert(hex_id(id));
    }
    return true;
  });
  if (names.empty()) return {};
  return fmt::format(
      "it has a part of a lost shard, whose rest may be on these forgotten servers: {}; bring them "
      "back, or forget them again to give that up for good",
      fmt::join(names, ", "));
}

/// The shards whose twins may yet have corrupt what the leaver has sound.
std::size_t count_unchecked_twins(Pool& pool, TwinChecks& checks, const Server& leaver) {
  const bool keeps_copies = leaver.has_working_disk() && !leaver.assigned.draining;
  return count_held_shards(pool, leaver, [&](const Heap& heap, ShardIndex index) {
    const protocol::Shard& shard = heap.record.shards[index];
    const protocol::Member* own = shard.find_member(leaver.id());
    // The record keeps such a copy until a fill has read the twin's.
    if (keeps_copies && (own == nullptr || !own->complete())) return false;
    return !shard.lost &&
           std::ranges::none_of(heirs_of(pool, leaver, heap, index), [&](const Server* heir) {
             return checks.has_passed(leaver, *heir, heap.id(), index);
           });
  });
}

std::string describe_unchecked(std::size_t shards) {
  return fmt::format("the other copies of {} shards are not yet known to be free of corruption",
                     shards);
}

std::size_t count_memberships(Pool& pool, const Server& server) {
  return count_held_shards(pool, server, [&](const Heap& heap, ShardIndex index) {
    return heap.record.shards[index].find_member(server.id()) != nullptr;
  });
}

/// What keeps a server from giving its places to substitutes, or nothing.
std::string obstacle_to_stepping_out(Pool& pool, TwinChecks& checks, const Server& leaver) {
  if (const std::size_t needed = count_needed_copies(pool, leaver, true); needed > 0) {
    if (std::string dispute = dispute_over_copies(pool, leaver); !dispute.empty()) return dispute;
    if (std::string advice = name_forgotten_holders(pool, leaver); !advice.empty()) return advice;
    return fmt::format("{} of its shards have no other complete copy that is sure to stay", needed);
  }
  if (const std::size_t unchecked = count_unchecked_twins(pool, checks, leaver); unchecked > 0)
    return describe_unchecked(unchecked);
  const Server* awaited = expected_back(pool, leaver, true);
  if (awaited == nullptr || leaver.assigned.steps_out || leaver.assigned.copies == 0 ||
      pool_can_spare(pool, leaver)) {
    return {};
  }
  return fmt::format("others have room for its shards once server {} is back, or another joins",
                     awaited->about.address);
}

std::string step_out(Pool& pool, Repairer& repairer, TwinChecks& checks, Server& leaver) {
  Assignment& assigned = leaver.assigned;
  std::string obstacle = obstacle_to_stepping_out(pool, checks, leaver);
  const bool had_begun = std::exchange(assigned.steps_out, obstacle.empty());
  if (!obstacle.empty()) return obstacle;
  if (!had_begun) {
    assigned.stepped_out_at = pool.now;
    leaver.awaited_until = pool.now + pool.policy.restart_wait;
    repairer.review_heaps_on(leaver);
  }
  const std::size_t memberships = count_memberships(pool, leaver);
  if (memberships > 0 && pool_can_spare(pool, leaver) &&
      pool.now - assigned.stepped_out_at < kStuckAfter) {
    return fmt::format("{} shards have yet to get a substitute", memberships);
  }
  // That this is stored shows that the leader has not been deposed.
  if (!std::exchange(assigned.let_go, true)) pool.catalog.store_draining(leaver, false);
  return {};
}

std::string hand_over_and_go(Pool& pool, Repairer& repairer, TwinChecks& checks, Server& leaver) {
  leaver.assigned.steps_out = false;

  const Server* awaited = expected_back(pool, leaver, /*even_if_stuck=*/!leaver.assigned.draining);
  const bool hands_over = pool_can_spare(pool, leaver) && !drain_is_stuck(pool, leaver);
  const bool twin_suffices = leaver.has_disk() && !hands_over && awaited == nullptr;
  const std::size_t needed = count_needed_copies(pool, leaver, twin_suffices);
  const bool its_turn = awaited == nullptr ? hands_over : pool_can_easily_spare(pool, leaver);
  if (!leaver.assigned.draining && (needed == 0 || its_turn)) {
    pool.catalog.set_draining(leaver, true);
    leaver.assigned.transferring_at = pool.now;
    repairer.review_heaps_on(leaver);
  }
  if (needed == 0) {
    if (const std::size_t unchecked = count_unchecked_twins(pool, checks, leaver); unchecked > 0)
      return describe_unchecked(unchecked);
    if (std::string dispute = dispute_over_copies(pool, leaver); !dispute.empty()) return dispute;
    leaver.assigned.let_go = true;
    return {};
  }
  if (std::string dispute = dispute_over_copies(pool, leaver); !dispute.empty()) return dispute;
  if (leaver.assigned.draining && hands_over)
    return fmt::format("{} shards have yet to move", needed);
  if (std::string advice = name_forgotten_holders(pool, leaver); !advice.empty()) return advice;
  if (awaited != nullptr) {
    return fmt::format("its shards can move once server {} is back, or another joins",
                       awaited->about.address);
  }
  return fmt::format(
      "{} shards cannot spare its copies, and no other server can take them; add a server, or {}",
      needed,
      leaver.latest.disk_failed ? "if its disk works again, end it with SIGKILL"
                                : "remove the heaps");
}

}  // namespace

bool pool_can_easily_spare(Pool& pool, const Server& leaver) {
  const Space space = measure_space(pool.roster, &leaver);
  return space.staying_servers >= 2 &&
         pool.two_copies_bytes() + space.credit_bytes <= space.limit_bytes();
}

bool pool_can_spare(Pool& pool, const Server& leaver) {
  const Space space = measure_space(pool.roster, &leaver);
  return space.staying_servers >= 2 && pool.two_copies_bytes() <= space.paired_bytes;
}

bool drain_lacks_room(const Pool& pool, const Server& server) {
  return drain_is_stuck(pool, server) &&
         pool.now - server.assigned.found_no_room_at < std::chrono::seconds(1);
}

std::string dispute_over_copies(Pool& pool, const Server& server) {
  if (server.given_up()) return {};
  for (const auto& [id, versions] : pool.disputed.heaps()) {
    const auto names_it = [&](const auto& version) {
      return version.second.address_of(server.id()) != nullptr;
    };
    if (std::ranges::none_of(versions, names_it)) continue;
    return fmt::format("it has copies of heap {}: {}", hex_id(id),
                       pool.catalog.find(id) != nullptr ? DisputedHeaps::reason_for_fork(id)
                                                        : DisputedHeaps::reason_for_orphan(id));
  }
  for (const HeapId id : pool.frozen.heaps()) {
    if (!server.assigned.copies_by_heap.contains(id)) continue;
    return fmt::format("it has copies of heap {}: {}", hex_id(id),
                       pool.frozen.reason(pool.catalog.find(id)->record));
  }
  for (const auto& [id, report] : server.heaps) {
    const Heap* heap = pool.catalog.find(id);
    if (server.up() && (heap == nullptr || contradicts(server, heap->record)) &&
        pool.disputed.held_by(server, id) == nullptr) {
      return fmt::format("its record of heap {} is being checked against etcd", hex_id(id));
    }
  }
  return {};
}

std::string advance_departure(Pool& pool, Repairer& repairer, TwinChecks& checks, Server& leaver) {
  if (!leaver.stop_asked_at) leaver.stop_asked_at = leaver.assigned.transferring_at = pool.now;
  if (!pool.standstill.empty()) return pool.standstill;
  if (!leaver.reported || leaver.restarting || !pool.has_heard_every_server())
    return "the leader is hearing the servers";
  Assignment& assigned = leaver.assigned;
  const bool keeps_copies =
      leaver.has_working_disk() && !assigned.draining && pool.policy.restart_wait > Duration{};
  std::string obstacle = keeps_copies ? step_out(pool, repairer, checks, leaver)
                                      : hand_over_and_go(pool, repairer, checks, leaver);
  // Two servers that each counted as leaving would wait for each other for good.
  if (!obstacle.empty() && assigned.told_on == 0) assigned.let_go = false;
  return obstacle;
}

}  // namespace farheap::coordinator
