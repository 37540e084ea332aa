#include "coordinator/balance/version_spreader.hpp"

#include <algorithm>
#include <cstddef>
#include <map>
#include <tuple>
#include <vector>

#include "coordinator/placement/placement.hpp"
#include "coordinator/repair/repair.hpp"
#include "protocol/published_heap.hpp"
#include "protocol/sealed_heap.hpp"

namespace farheap::coordinator {
namespace {

using CopyCounts = std::map<ServerId, std::size_t>;

/// As they will be once the moves have ended, on the servers that take shards.
CopyCounts count_copies(const Pool& pool, const Heap& heap) {
  CopyCounts copies;
  for (const protocol::Shard& shard : heap.record.shards) {
    for (const ServerId id : {shard.members.front().server, shard.members.back().server}) {
      if (pool.roster.at(id).takes_shards()) ++copies[id];
    }
  }
  return copies;
}

bool has_room_for_copy(const Pool& pool, const Heap& heap, const PoolFullness& levels,
                       const Server& server, ShardIndex index) {
  return fullness(server, static_cast<double>(pool.shard_bytes(heap, index))) <=
         levels.comfortable();
}

/// The servers that could join the heap's, the coolest first, and then the emptiest.
std::vector<Server*> newcomers(Pool& pool, const Heap& heap, const CopyCounts& copies) {
  constexpr double kStepsOfHeat = 10;
  const PoolFullness levels(pool.roster);
  std::vector<Server*> servers;
  for (auto& [id, server] : pool.roster.servers()) {
    if (server.takes_shards() && !server.is_avoided(pool.now) && !copies.contains(id) &&
        has_room_for_copy(pool, heap, levels, server, 0)) {
      servers.push_back(&server);
    }
  }
  std::ranges::stable_sort(servers, {}, [](const Server* server) {
    return std::tuple(static_cast<int>(server->rates.busy_share * kStepsOfHeat), fullness(*server));
  });
  return servers;
}

bool is_even(const CopyCounts& copies) {
  if (copies.empty()) return true;
  const auto [least, most] =
      std::ranges::minmax_element(copies, {}, &CopyCounts::value_type::second);
  return most->second - least->second <= 1;
}

void spread_version(Pool& pool, Heap& heap) {
  const std::size_t shard_count = heap.record.shards.size();
  const std::size_t width =
      std::min<std::size_t>(protocol::published_width(heap.record), 2 * shard_count);
  CopyCounts copies = count_copies(pool, heap);
  if (copies.size() < width) {
    for (const Server* server : newcomers(pool, heap, copies)) {
      if (copies.size() < width) copies[server->id()] = 0;
    }
  }
  if (is_even(copies) || !pool.confirmed(heap)) return;
  Placer placer(pool, heap);
  for (ShardIndex index = 0; index < shard_count; ++index) {
    const protocol::Shard& shard = heap.record.shards[index];
    Server& first = pool.roster.at(shard.members.front().server);
    Server& second = pool.roster.at(shard.members.back().server);
    if (!first.takes_shards() || !second.takes_shards()) continue;
    const bool first_has_more = copies.at(first.id()) >= copies.at(second.id());
    // With few failure domains, it may be that only the other copy can go anywhere.
    for (Server* source : {first_has_more ? &first : &second, first_has_more ? &second : &first}) {
      // One that has only its share would soon have to be given a copy back.
      if (copies.at(source->id()) * copies.size() <= 2 * shard_count) continue;
      if (busy_moving(*source) || !can_spare(pool, heap, index, *source)) continue;
      Server* best = nullptr;
      for (const auto& [id, count] : copies) {
        Server& server = pool.roster.at(id);
        if (count + 2 <= copies.at(source->id()) &&
            (best == nullptr || count < copies.at(best->id())) && !busy_moving(server) &&
            has_room_for_copy(pool, heap, placer.levels(), server, index) &&
            placer.suits(server, index, source->id(), pool.shard_bytes(heap, index))) {
          best = &server;
        }
      }
      if (best == nullptr) continue;
      --copies.at(source->id());
      ++copies.at(best->id());
      move_copy(pool, placer, heap, index, *source, *best);
      break;
    }
  }
}

}  // namespace

void spread_versions(Pool& pool) {
  for (const auto& [name, id] : pool.catalog.names()) {
    if (!name.second.starts_with(protocol::kPublishedPrefix)) continue;
    Heap& heap = *pool.catalog.find(id);
    if (protocol::published_width(heap.record) != 0) spread_version(pool, heap);
  }
}

bool widen_hot_version(Pool& pool, Heap& heap, double cool_share) {
  // What the last rise has gained shows only once its moves have ended.
  if (protocol::is_sealed(heap.record) || pool.unsettled.contains(heap.id())) return false;
  const CopyCounts copies = count_copies(pool, heap);
  const auto cool = static_cast<std::size_t>(std::ranges::count_if(
      newcomers(pool, heap, copies),
      [&](const Server* server) { return server->rates.busy_share <= cool_share; }));
  const std::size_t width =
      std::min(copies.size() + std::min(copies.size(), cool), 2 * heap.record.shards.size());
  if (width <= protocol::published_width(heap.record)) return false;
  protocol::set_published_width(pool.catalog.edit(heap), static_cast<std::uint32_t>(width));
  return true;
}

}  // namespace farheap::coordinator
