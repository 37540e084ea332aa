#include "coordinator/departure.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "coordinator/space.hpp"
#include "coordinator/spans.hpp"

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

/// Whether the pool would also keep its repair headroom, and so refuse no allocation.
bool pool_can_easily_spare(Pool& pool, const Server& leaver) {
  const Space space = measure_space(pool.roster, &leaver);
  return space.staying_servers >= 2 &&
         pool.two_copies_bytes() + space.credit_bytes <= space.limit_bytes();
}

/// Whether the server has no permission to go: this leader has given it none, and it has gone on
/// running since it stopped listening to earlier leaders.
bool will_stay(const Pool& pool, const Server& server, const Server& leaver) {
  return !server.assigned.let_go && !server.assigned.steps_out && !server.restarting &&
         server.shown_roll.term == pool.term &&
         server.steadily_heard_since(std::max(*leaver.stop_asked_at, server.shown_roll.term_since));
}

/// The shards that keep the leaver from going. A lost one does too, unless its gap is beyond doubt.
std::size_t count_needed_copies(Pool& pool, const Server& leaver, bool twin_suffices) {
  const auto has_twin = [&](const protocol::Shard& shard) {
    return std::ranges::any_of(shard.members, [&](const protocol::Member& member) {
      const Server& other = pool.roster.at(member.server);
      return &other != &leaver && will_stay(pool, other, leaver) &&
             (member.complete() ||
              (shard.lost && held_since(shard, member) <= earliest_held(shard, leaver.id())));
    });
  };
  const auto may_return = [&](ServerId id) { return !pool.roster.at(id).dead(); };
  std::size_t needed = 0;
  for (const auto& [id, copies] : leaver.assigned.copies_by_heap) {
    const Heap& heap = *pool.catalog.find(id);
    const bool confirmed = pool.confirmed(heap);
    needed += std::ranges::count_if(heap.record.shards, [&](const protocol::Shard& shard) {
      const bool spare =
          (shard.lost && !covered(shard, may_return)) || (twin_suffices && has_twin(shard));
      return shard.holds(leaver.id()) && !(confirmed && spare);
    });
  }
  return needed;
}

/// The shards whose twins may yet have corrupt what the leaver has sound.
std::size_t count_unchecked_twins(Pool& pool, TwinChecks& checks, const Server& leaver) {
  std::size_t unchecked = 0;
  for (const auto& [id, copies] : leaver.assigned.copies_by_heap) {
    const std::vector<protocol::Shard>& shards = pool.catalog.find(id)->record.shards;
    for (ShardIndex index = 0; index < shards.size(); ++index) {
      const protocol::Shard shard = shards[index];  // A check may replace the record's own.
      const protocol::Member* own = shard.find_member(leaver.id());
      if (own == nullptr || !own->complete() || shard.lost) continue;
      const auto is_sound_twin = [&](const protocol::Member& member) {
        const Server& other = pool.roster.at(member.server);
        return &member != own && member.complete() && will_stay(pool, other, leaver) &&
               checks.has_passed(leaver, other, id, index);
      };
      unchecked += std::ranges::any_of(shard.members, is_sound_twin) ? 0 : 1;
    }
  }
  return unchecked;
}

std::string describe_unchecked(std::size_t shards) {
  return fmt::format("the other copies of {} shards are not yet known to be free of corruption",
                     shards);
}

std::size_t count_memberships(Pool& pool, const Server& server) {
  std::size_t memberships = 0;
  for (const auto& [id, copies] : server.assigned.copies_by_heap) {
    memberships += std::ranges::count_if(
        pool.catalog.find(id)->record.shards,
        [&](const protocol::Shard& shard) { return shard.find_member(server.id()) != nullptr; });
  }
  return memberships;
}

/// What keeps a server from giving its places to substitutes, or nothing.
std::string obstacle_to_stepping_out(Pool& pool, TwinChecks& checks, const Server& leaver) {
  if (const std::size_t needed = count_needed_copies(pool, leaver, true); needed > 0)
    return fmt::format("{} of its shards have no other complete copy that is sure to stay", needed);
  if (const std::size_t unchecked = count_unchecked_twins(pool, checks, leaver); unchecked > 0)
    return describe_unchecked(unchecked);
  const Server* awaited = expected_back(pool, leaver, true);
  if (awaited == nullptr || leaver.assigned.steps_out || pool_can_spare(pool, leaver)) return {};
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

}  // namespace

bool pool_can_spare(Pool& pool, const Server& leaver) {
  const Space space = measure_space(pool.roster, &leaver);
  return space.staying_servers >= 2 && pool.two_copies_bytes() <= space.paired_bytes;
}

std::string advance_departure(Pool& pool, Repairer& repairer, TwinChecks& checks, Server& leaver) {
  if (!leaver.stop_asked_at) leaver.stop_asked_at = leaver.assigned.transferring_at = pool.now;
  if (!pool.standstill.empty()) return pool.standstill;
  if (!leaver.reported || leaver.restarting || !pool.has_heard_every_server())
    return "the leader is hearing the servers";
  if (leaver.has_disk() && !leaver.assigned.draining && pool.policy.restart_wait > Duration{})
    return step_out(pool, repairer, checks, leaver);
  leaver.assigned.steps_out = false;

  const Server* awaited = expected_back(pool, leaver, /*even_if_stuck=*/!leaver.assigned.draining);
  const bool hands_over = pool_can_spare(pool, leaver) && !drain_is_stuck(pool, leaver);
  const std::size_t needed = count_needed_copies(pool, leaver, !hands_over && awaited == nullptr);
  const bool its_turn = awaited == nullptr ? hands_over : pool_can_easily_spare(pool, leaver);
  if (!leaver.assigned.draining && (needed == 0 || its_turn)) {
    pool.catalog.set_draining(leaver, true);
    leaver.assigned.transferring_at = pool.now;
    repairer.review_heaps_on(leaver);
  }
  if (needed == 0) {
    if (const std::size_t unchecked = count_unchecked_twins(pool, checks, leaver); unchecked > 0)
      return describe_unchecked(unchecked);
    leaver.assigned.let_go = true;
    return {};
  }
  if (leaver.assigned.draining && hands_over)
    return fmt::format("{} shards have yet to move", needed);
  if (awaited != nullptr) {
    return fmt::format("its shards can move once server {} is back, or another joins",
                       awaited->about.address);
  }
  return fmt::format(
      "it may hold the last complete copy of {} shards, and no other server can take "
      "them; add a server, or remove the heaps",
      needed);
}

}  // namespace farheap::coordinator
