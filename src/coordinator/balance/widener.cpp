#include "coordinator/balance/widener.hpp"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include "coordinator/repair/repair.hpp"

namespace farheap::coordinator {
namespace {

/// Each look must find a newer report from every server.
constexpr Duration kTimeBetweenGrowthLooks = std::chrono::milliseconds(400);
constexpr std::size_t kShardsInSample = 8;
/// A server is taken to need this long to give half of a heap away: a fixed time for reports and
/// records, and the copying at a rate that a busy server on a slow network still reaches.
constexpr double kLeastWideningSeconds = 4;
constexpr double kSlowCopyBytesPerSecond = 10e6;
/// A burst into a pool with plenty of room is not taken to go on for ever.
constexpr double kMostExpectedGrowth = 2;
/// Less growth than this share of a server is left to the balancer.
constexpr double kLeastSurge = 0.05;
/// A server that takes shards should not have to pass them on at once.
constexpr double kRoomyOutlook = 0.5;
/// As a share of the source's. In a pool that is filling evenly, forecasts differ by chance, and
/// widening is no help.
constexpr double kMostFullnessOfTarget = 0.78;

double sampled_shard_bytes(const Pool& pool, const Heap& heap) {
  const auto count = static_cast<ShardIndex>(std::min(heap.record.shards.size(), kShardsInSample));
  double bytes = 0;
  for (ShardIndex index = 0; index < count; ++index) {
    bytes += static_cast<double>(pool.shard_bytes_with_credit(heap, index));
  }
  return bytes / count;
}

}  // namespace

void Widener::tick() {
  if (pool_.now - looked_at_ < kTimeBetweenGrowthLooks) return;
  const std::vector<Surge> surges = find_surges(pool_.now - std::exchange(looked_at_, pool_.now));
  if (surges.empty()) return;
  forecast(surges);
  for (const Surge& surge : surges) {
    if (!pool_.confirmed(*surge.heap)) continue;
    Placer placer(pool_, *surge.heap);
    widen(surge, placer);
    // A server that would still be crowded comes first.
    placer.let_partners_meet();
    widen(surge, placer);
  }
}

std::vector<Widener::Surge> Widener::find_surges(Duration since_last_look) {
  const double seconds = std::chrono::duration<double>(since_last_look).count();
  const std::unordered_map<HeapId, Trend> earlier = std::exchange(trends_, {});
  std::vector<Surge> surges;
  for (const auto& [name, id] : pool_.catalog.names()) {
    Heap& heap = *pool_.catalog.find(id);
    if (heap.record.owner_token == 0) continue;
    Trend& trend = trends_[id] = {.bytes = sampled_shard_bytes(pool_, heap)};
    const auto before = earlier.find(id);
    if (before == earlier.end()) continue;
    trend.bytes_per_s = (trend.bytes - before->second.bytes) / seconds;
    trend.earlier_bytes_per_s = before->second.bytes_per_s;
    // One jump is no trend.
    const double bytes_per_s = std::min(trend.bytes_per_s, trend.earlier_bytes_per_s);
    const Server& typical = pool_.roster.at(heap.record.shards.front().members.front().server);
    if (bytes_per_s <= 0 || !typical.audible) continue;

    const double copies = 2.0 * static_cast<double>(heap.record.shards.size()) /
                          static_cast<double>(heap.record.servers.size());
    const double lead_s =
        kLeastWideningSeconds + (copies * trend.bytes / 2 / kSlowCopyBytesPerSecond);
    const double growth = std::min(bytes_per_s * lead_s, kMostExpectedGrowth * trend.bytes);
    if (copies * growth < kLeastSurge * typical.capacity()) continue;
    heap.surges.extend(pool_.now);
    surges.push_back({&heap, {trend.bytes, trend.bytes + growth}});
  }
  return surges;
}

// A surging heap is counted by its record, since reports lag behind the moves that it is in.
void Widener::forecast(const std::vector<Surge>& surges) {
  forecast_.clear();
  double capacity = 1;
  for (const auto& [id, server] : pool_.roster.servers()) {
    if (!server.takes_shards()) continue;
    const auto used = static_cast<double>(server.latest.used_bytes);
    forecast_[id] = {used, used};
    capacity += server.capacity();
  }
  for (const auto& [heap, shard_bytes] : surges) {
    const auto add = [&](ServerId id, const Bytes& bytes, double times) {
      if (const auto found = forecast_.find(id); found != forecast_.end()) {
        found->second.add(bytes, times);
      }
    };
    for (const protocol::ServerAddress& named : heap->record.servers) {
      const Server* server = pool_.roster.find(named.server);
      const auto* report = server != nullptr ? server->report_on(heap->id()) : nullptr;
      const double used = report != nullptr ? static_cast<double>(report->used_bytes()) : 0;
      add(named.server, {used, used}, -1);
    }
    for (const protocol::Shard& shard : heap->record.shards) {
      add(shard.members.front().server, shard_bytes, 1);
      add(shard.members.back().server, shard_bytes, 1);
    }
  }
  expected_mean_ = 0;
  for (const auto& [id, bytes] : forecast_) expected_mean_ += bytes.expected / capacity;
}

double Widener::outlook(const Server& server, double more_bytes) const {
  return (forecast_.at(server.id()).expected + more_bytes) / server.capacity();
}

bool Widener::is_much_emptier(const Server& target, const Server& source) const {
  return forecast_.at(target.id()).now / target.capacity() <
         kMostFullnessOfTarget * forecast_.at(source.id()).now / source.capacity();
}

void Widener::widen(const Surge& surge, Placer& placer) {
  Heap& heap = *surge.heap;
  PoolFullness levels = placer.levels();
  levels.mean = std::min(expected_mean_, 1.0);
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const protocol::Shard& shard = heap.record.shards[index];
    if (!is_movable(pool_, shard)) continue;
    Server& first = pool_.roster.at(shard.members[0].server);
    Server& second = pool_.roster.at(shard.members[1].server);
    if (!first.takes_shards() || !second.takes_shards()) continue;
    Server& source = outlook(first) >= outlook(second) ? first : second;
    if (outlook(source) <= levels.crowded() || busy_moving(source) ||
        !can_spare(pool_, heap, index, source)) {
      continue;
    }

    const auto rank = [&](const Server& server) {
      const bool roomy = outlook(server, surge.shard.expected) <= kRoomyOutlook;
      const int widening = placer.widening(server, role_of(shard, source.id()));
      const bool mixes_roles = placer.uses(server) && widening == 2;
      return std::tuple(mixes_roles, !roomy, roomy ? widening : 0, outlook(server));
    };
    const std::uint64_t bytes = pool_.shard_bytes_with_credit(heap, index);
    Server* best = nullptr;
    for (auto& [id, server] : pool_.roster.servers()) {
      if (server.takes_shards() && !busy_moving(server) && is_much_emptier(server, source) &&
          outlook(server, surge.shard.expected) < outlook(source, -surge.shard.expected / 2) &&
          (best == nullptr || rank(server) < rank(*best)) &&
          placer.suits(server, index, source.id(), bytes)) {
        best = &server;
      }
    }
    if (best == nullptr) continue;
    forecast_[source.id()].add(surge.shard, -1);
    forecast_[best->id()].add(surge.shard, 1);
    move_copy(pool_, placer, heap, index, source, *best);
  }
}

}  // namespace farheap::coordinator
