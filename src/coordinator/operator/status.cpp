#include "coordinator/operator/status.hpp"

#include <algorithm>
#include <set>
#include <string_view>

#include "coordinator/placement/space.hpp"
#include "coordinator/recovery/dark_domains.hpp"
#include "coordinator/repair/catch_up.hpp"
#include "coordinator/repair/restarts.hpp"
#include "coordinator/state/cover.hpp"
#include "coordinator/state/pool.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/sealed_heap.hpp"

namespace farheap::coordinator {
namespace {

/// A heartbeat that is merely late does not count, or a busy pool would flicker.
bool answering(const Server& server, const Pool& pool) {
  return server.up() && server.link != 0 && server.reported && server.reached &&
         !server.restarting && pool.now - server.heard_at < pool.policy.server_timeout / 2;
}

const char* state_of(const Server& server, const Pool& pool) {
  if (server.up() && server.unreachable) return "unreachable";
  if (server.audible && (server.restarting || !server.reached)) return "starting";
  if (server.up()) return answering(server, pool) ? "up" : "silent";
  return server.liveness == Liveness::kDown ? "down" : "gone";
}

ServerStatus describe(const Server& server, const Pool& pool) {
  ServerStatus status{
      .id = hex_id(server.id()),
      .address = server.about.address,
      .failure_domain = server.about.failure_domain,
      .state = state_of(server, pool),
      .has_disk = server.has_disk(),
      .draining = server.assigned.draining,
      .let_go = server.assigned.let_go,
      .reached = server.reached,
      .avoided = server.is_avoided(pool.now),
      .awaited = !server.up() && server.assigned.copies > 0 && is_expected_back(server, pool.now),
      .workers = server.about.workers,
      .capacity_bytes = server.about.capacity_bytes,
      .shards = server.assigned.copies,
      .heaps = server.assigned.copies_by_heap.size()};
  if (!server.up()) return status;
  if (server.link != 0) status.linked_for = pool.now - server.joined_at;
  status.used_bytes = server.latest.used_bytes;
  status.credit_bytes = server.latest.credit_bytes;
  status.repaired_bytes = server.latest.repaired_bytes;
  status.flash = server.latest.flash;
  status.busy_percent = server.latest.busy_percent;
  status.reads_per_s = server.rates.reads_per_s;
  status.writes_per_s = server.rates.writes_per_s;
  for (const auto& [heap, path] : server.bad_paths) {
    ++(path.only_large ? status.small_datagram_heaps : status.no_datagram_heaps);
  }
  return status;
}

bool awaits_disk(Pool& pool, const Heap& heap, ShardIndex index) {
  const protocol::Shard& shard = heap.record.shards[index];
  const auto is_up = [&](ServerId id) {
    return pool.roster.at(id).up() && !lacks_copy(pool.roster.at(id), heap, index);
  };
  return !covered(shard, is_up) &&
         covered(shard, [&](ServerId id) { return is_up(id) || protocol::has_disk(id); });
}

}  // namespace

ShardCounts count_shards(Pool& pool, const Heap& heap) {
  const auto answers = [&](const protocol::Member& member) {
    const auto complaint = heap.complaints.find(member.server);
    return answering(pool.roster.at(member.server), pool) &&
           (complaint == heap.complaints.end() || !complaint->second.active(pool.now));
  };
  const bool could_be_apart = has_several_domains(pool.roster);
  ShardCounts counts;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const protocol::Shard& shard = heap.record.shards[index];
    const Cover cover(pool.roster, heap, index);
    const auto sound = [&](const protocol::Member& member) {
      return answers(member) && cover.serves(member);
    };
    if (shard.lost) {
      ++counts.lost;
    } else if (pool.frozen.contains(heap.id())) {
      ++counts.degraded;
      ++counts.unchecked;
    } else if (std::ranges::count_if(shard.members, sound) < 2) {
      ++counts.degraded;
      if (awaits_disk(pool, heap, index)) ++counts.offline;
      if (awaits_check(pool, heap, index)) ++counts.unchecked;
    } else {
      if (shard.members.size() > 2) ++counts.moving;
      if (could_be_apart && !cover.spans_domains()) ++counts.in_one_domain;
    }
  }
  return counts;
}

bool is_on_disk(const Heap& heap) {
  return std::ranges::all_of(heap.record.shards, [](const protocol::Shard& shard) {
    return std::ranges::all_of(shard.members, protocol::has_disk, &protocol::Member::server) &&
           covered(shard, protocol::has_disk);
  });
}

PoolStatus survey_pool(Pool& pool) {
  const Space space = measure_space(pool);
  PoolStatus status{.heaps = pool.catalog.names().size(),
                    .changes_stored = pool.catalog.changes_stored(),
                    .capacity_bytes = space.capacity_bytes,
                    .headroom_bytes = space.headroom_bytes,
                    .used_bytes = space.used_bytes,
                    .credit_bytes = space.credit_bytes,
                    .standstill = pool.standstill};
  status.awaits_init = pool.awaits_init;
  status.awaits_recovery = pool.recovery.doubt != Doubt::kNone;
  status.disputed_heaps = pool.catalog_checked ? pool.disputed.heaps().size() : 0;
  status.frozen_heaps = pool.frozen.heaps().size();
  status.can_lose_a_domain =
      !space.lacks_repair_room &&
      (!space.can_spare_a_domain() ||
       pool.two_copies_bytes() <= space.capacity_bytes - space.largest_domain_bytes);
  std::set<HeapId> troubled = pool.unsettled;
  troubled.insert(pool.frozen.heaps().begin(), pool.frozen.heaps().end());
  const bool is_down_to_one_domain = !pool.spans_domains && has_several_domains(pool.roster);
  for (const auto& [name, id] : pool.catalog.names()) {
    const Heap& heap = *pool.catalog.find(id);
    if (is_on_disk(heap)) ++status.heaps_on_disk;
    if (pool.frozen.proof_of(heap.record) != nullptr) ++status.frozen_for_owners;
    if (protocol::is_sealed(heap.record))
      status.sealed_heaps.push_back({heap.record.tenant, protocol::shown_name(heap.record)});
    if (is_down_to_one_domain) troubled.insert(id);
  }
  for (const auto& [id, server] : pool.roster.servers()) {
    status.servers.push_back(describe(server, pool));
    if (answering(server, pool)) {
      ++status.servers_up;
      status.bad_paths += server.bad_paths.size();
      status.transfer_bytes_left += server.assigned.incoming_bytes;
      status.transfer_bytes_per_s += server.rates.repaired_bytes_per_s;
    } else {
      for (const auto& [heap, copies] : server.assigned.copies_by_heap) troubled.insert(heap);
    }
  }
  std::ranges::stable_sort(status.servers, {}, &ServerStatus::address);
  for (const HeapId id : troubled) {
    const Heap* heap = pool.catalog.find(id);
    const ShardCounts counts = heap != nullptr ? count_shards(pool, *heap) : ShardCounts{};
    status.shards.degraded += counts.degraded;
    status.shards.offline += counts.offline;
    status.shards.unchecked += counts.unchecked;
    status.shards.moving += counts.moving;
    status.shards.lost += counts.lost;
    status.shards.in_one_domain += counts.in_one_domain;
  }
  return status;
}

}  // namespace farheap::coordinator
