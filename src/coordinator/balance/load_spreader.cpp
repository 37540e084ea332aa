#include "coordinator/balance/load_spreader.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "coordinator/balance/version_spreader.hpp"
#include "coordinator/repair/repair.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;

/// For the records to arrive, and for a whole heartbeat interval to pass under them.
constexpr Duration kTakesEffectIn = 600ms;
/// Copying shards is load too, so a burst must not start it.
constexpr Duration kMovesAfter = 5s;

constexpr double kWriteSeconds = 0.3e-6;
/// A server that is this much busier than its reads and writes explain has other work.
constexpr double kMostScale = 4;

double hot_share(const Policy& policy) { return policy.hot_percent / 100.0; }
/// A hot server is cooled to this, if the others are cooler still.
double cool_share(const Policy& policy) { return 0.6 * hot_share(policy); }
/// A smaller difference between two servers is taken for noise.
double least_gap_share(const Policy& policy) { return 0.2 * hot_share(policy); }

double workers_of(const Server& server) { return std::max(server.about.workers, 1U); }

std::vector<ShardIndex> shards_read_from(const Heap& heap, const Server& server) {
  std::vector<ShardIndex> shards;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    if (heap.record.shards[index].members.front().server == server.id()) shards.push_back(index);
  }
  return shards;
}

}  // namespace

void LoadSpreader::note(const Server& server, protocol::LoadReport load) {
  if (server.latest.busy_percent < pool_.policy.hot_percent) return;
  HotServer& state = hot_[server.id()];
  state.hot.extend(pool_.now);
  state.heaps = std::move(load.heaps);
  std::ranges::stable_sort(state.heaps, std::greater{}, &protocol::HeapLoad::millicores);
}

void LoadSpreader::tick() {
  std::erase_if(hot_, [&](const auto& entry) { return !entry.second.hot.active(pool_.now); });
  for (auto& [id, state] : hot_) {
    Server* server = pool_.roster.find(id);
    if (pool_.policy.rebalance && server != nullptr && server->takes_shards() &&
        server->rates.busy_share >= hot_share(pool_.policy) &&
        pool_.now - state.changed_at >= kTakesEffectIn) {
      cool(*server, state);
    }
    state.heaps.clear();
  }
}

void LoadSpreader::cool(Server& server, HotServer& state) {
  double estimated_cores = 0;
  for (const protocol::HeapLoad& load : state.heaps) estimated_cores += load.millicores / 1000.0;
  // Estimates only share out what was measured. Too low a guess at what a swap moves would send
  // the load to and fro, so all the work that is not known to be writes counts as reads.
  estimated_cores += server.rates.writes_per_s * kWriteSeconds;
  const double scale =
      std::min(kMostScale, server.rates.busy_share * workers_of(server) / estimated_cores);
  const auto each_heap = [&](auto change, bool just_one) {
    bool changed = false;
    for (const protocol::HeapLoad& load : state.heaps) {
      if (server.rates.busy_share <= cool_share(pool_.policy) || (changed && just_one)) break;
      Heap* heap = pool_.catalog.find(load.heap);
      if (heap == nullptr || load.millicores == 0 || !pool_.confirmed(*heap)) continue;
      if (protocol::is_published(heap->record)) continue;  // Its readers ask both copies alike.
      const std::size_t shards = shards_read_from(*heap, server).size();
      if (shards == 0) continue;
      changed |= std::invoke(change, this, server, *heap,
                             scale * load.millicores / 1000.0 / static_cast<double>(shards));
    }
    return changed;
  };
  const bool may_move =
      state.hot.length(pool_.now) >= kMovesAfter && server.assigned.transfers == 0;
  // One kind of change at a time, since each makes the heaps' loads out of date.
  const bool swapped = each_heap(&LoadSpreader::swap_within_homes, false) ||
                       each_heap(&LoadSpreader::swap_every_shard, false);
  if (!swapped && !(may_move && (widen_a_version(server, state, scale) ||
                                 each_heap(&LoadSpreader::move_preferred_copies, true)))) {
    return;
  }
  state.changed_at = pool_.now;
  pool_.actions.events.push_back(
      fmt::format("server {} at {} is hot, so {}", hex_id(server.id()), server.about.address,
                  swapped ? "some reads go to other copies" : "some shards move off it"));
}

bool LoadSpreader::widen_a_version(const Server& server, const HotServer& state, double scale) {
  return std::ranges::any_of(state.heaps, [&](const protocol::HeapLoad& load) {
    Heap* heap = pool_.catalog.find(load.heap);
    const double share = scale * load.millicores / 1000.0 / workers_of(server);
    return heap != nullptr && !heap->record.removed && protocol::is_published(heap->record) &&
           share >= least_gap_share(pool_.policy) && pool_.confirmed(*heap) &&
           widen_hot_version(pool_, *heap, cool_share(pool_.policy));
  });
}

bool LoadSpreader::swap_within_homes(Server& server, Heap& heap, double shard_cores) {
  Placer placer(pool_, heap);
  bool swapped = false;
  for (const ShardIndex index : shards_read_from(heap, server)) {
    const protocol::Shard& shard = heap.record.shards[index];
    const Server& second = pool_.roster.at(shard.members.back().server);
    if (server.rates.busy_share > cool_share(pool_.policy) && may_swap(pool_, shard) &&
        placer.widening(second, Role::kPreferred) == 0 &&
        placer.widening(server, Role::kSecond) == 0 &&
        try_shift(server, {{server.id(), -shard_cores}, {second.id(), shard_cores}})) {
      swap_copies(pool_, placer, heap, index);
      swapped = true;
    }
  }
  return swapped;
}

// Swapping one server's shards alone would spread the heap's reads over all its second servers too.
bool LoadSpreader::swap_every_shard(Server& server, Heap& heap, double shard_cores) {
  Placer placer(pool_, heap);
  const HeapSpread& spread = placer.spread();
  if (spread.copies(Role::kSecond).size() > spread.width(Role::kPreferred) ||
      spread.copies(Role::kPreferred).size() > spread.width(Role::kSecond)) {
    return false;
  }
  Shift shift;
  for (const protocol::Shard& shard : heap.record.shards) {
    if (!may_swap(pool_, shard)) return false;
    shift[shard.members[0].server] -= shard_cores;
    shift[shard.members[1].server] += shard_cores;
  }
  if (shift[server.id()] > -shard_cores / 2 || !try_shift(server, shift)) return false;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    swap_copies(pool_, placer, heap, index);
  }
  return true;
}

bool LoadSpreader::move_preferred_copies(Server& server, Heap& heap, double shard_cores) {
  const std::vector<ShardIndex> shards = shards_read_from(heap, server);
  std::uint64_t bytes = 0;
  for (const ShardIndex index : shards) {
    if (!can_spare(pool_, heap, index, server)) return false;
    bytes += pool_.shard_bytes(heap, index);
  }
  Placer placer(pool_, heap);
  Server* coolest = nullptr;
  for (auto& [id, other] : pool_.roster.servers()) {
    const auto suits = [&, &other = other](ShardIndex index) {
      return placer.suits(other, index, server.id(), bytes);
    };
    // One that is being filled has load on its way that it cannot measure yet.
    if ((coolest == nullptr || other.rates.busy_share < coolest->rates.busy_share) &&
        other.assigned.transfers == 0 && !placer.uses(other) &&
        std::ranges::all_of(shards, suits) &&
        fullness(other, static_cast<double>(bytes)) <= placer.levels().comfortable()) {
      coolest = &other;
    }
  }
  const double cores = shard_cores * static_cast<double>(shards.size());
  // A server that is hot with other work gains nothing from losing a few reads.
  if (coolest == nullptr || cores / workers_of(server) < least_gap_share(pool_.policy) / 100 ||
      !try_shift(server, {{server.id(), -cores}, {coolest->id(), cores}})) {
    return false;
  }
  for (const ShardIndex index : shards) move_copy(pool_, placer, heap, index, server, *coolest);
  heap.moved_for_load_at = pool_.now;
  return true;
}

bool LoadSpreader::try_shift(const Server& server, const Shift& shift) {
  const auto can_take = [&](const auto& entry) {
    const Server& other = pool_.roster.at(entry.first);
    const double share = other.rates.busy_share + (entry.second / workers_of(other));
    return entry.second <= 0 || (other.takes_shards() && !other.is_avoided(pool_.now) &&
                                 share <= server.rates.busy_share - least_gap_share(pool_.policy));
  };
  if (!std::ranges::all_of(shift, can_take)) return false;
  // The next heartbeats correct these guesses.
  for (const auto& [id, cores] : shift) {
    Server& other = pool_.roster.at(id);
    other.rates.busy_share = std::max(other.rates.busy_share + (cores / workers_of(other)), 0.0);
  }
  return true;
}

}  // namespace farheap::coordinator
