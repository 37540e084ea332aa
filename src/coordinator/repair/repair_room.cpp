#include "coordinator/repair/repair_room.hpp"

#include <algorithm>
#include <map>
#include <vector>

#include "coordinator/placement/placement.hpp"
#include "coordinator/placement/ration.hpp"
#include "coordinator/repair/repair.hpp"

namespace farheap::coordinator {
namespace {

struct PlannedMove {
  Heap* heap;
  ShardIndex index;
  Server* to;
};

/// Empty unless the moves free that much.
std::vector<PlannedMove> plan_to_free(Pool& pool, const Server& from, std::uint64_t wanted_bytes) {
  std::vector<PlannedMove> moves;
  std::map<ServerId, std::uint64_t> booked_bytes;
  for (const auto& [id, copies] : from.assigned.copies_by_heap) {
    Heap& heap = *pool.catalog.find(id);
    if (!pool.confirmed(heap)) continue;
    Placer placer(pool, heap, true);
    placer.let_partners_meet();
    for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
      const protocol::Shard& shard = heap.record.shards[index];
      const std::uint64_t bytes = from.bytes_in(id, index);
      if (bytes == 0 || !shard.holds(from.id()) || !is_movable(pool, shard)) continue;
      for (auto& [to, server] : pool.roster.servers()) {
        if (!placer.suits(server, index, from.id(), booked_bytes[to] + bytes)) continue;
        booked_bytes[to] += bytes;
        moves.push_back({&heap, index, &server});
        wanted_bytes = excess(wanted_bytes, bytes);
        break;
      }
      if (wanted_bytes == 0) return moves;
    }
  }
  return {};
}

bool awaits_repair(Pool& pool, const protocol::Shard& shard) {
  const auto is_up = [&](const protocol::Member& member) {
    return pool.roster.at(member.server).up();
  };
  const auto waits_to_stop = [&](const protocol::Member& member) {
    const Server& server = pool.roster.at(member.server);
    return server.assigned.draining && server.stop_asked_at;
  };
  return !shard.lost && (std::ranges::count_if(shard.members, is_up) == 1 ||
                         std::ranges::any_of(shard.members, waits_to_stop));
}

bool try_clear_room(Pool& pool, const protocol::Shard& shard, std::uint64_t bytes) {
  for (auto& [id, target] : pool.roster.servers()) {
    const std::uint64_t lack =
        excess(target.latest.used_bytes + bytes, target.about.capacity_bytes);
    if (!target.takes_shards() || shard.holds(id) || lack == 0) continue;
    const std::vector<PlannedMove> moves = plan_to_free(pool, target, lack);
    for (const auto& [heap, index, to] : moves) {
      Placer placer(pool, *heap, true);
      move_copy(pool, placer, *heap, index, target, *to);
    }
    if (!moves.empty()) return true;
  }
  return false;
}

}  // namespace

bool clear_room_for_a_repair(Pool& pool) {
  // A search is long, and one that fails for these would probably fail for the rest.
  int searches_left = 8;
  for (const HeapId id : std::vector(pool.unsettled.begin(), pool.unsettled.end())) {
    const Heap* heap = pool.catalog.find(id);
    for (ShardIndex index = 0; heap != nullptr && index < heap->record.shards.size(); ++index) {
      const protocol::Shard& shard = heap->record.shards[index];
      if (!awaits_repair(pool, shard)) continue;
      if (try_clear_room(pool, shard, pool.shard_bytes(*heap, index))) return true;
      if (--searches_left == 0) return false;
    }
  }
  return false;
}

}  // namespace farheap::coordinator
