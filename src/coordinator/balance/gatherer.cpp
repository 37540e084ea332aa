#include "coordinator/balance/gatherer.hpp"

#include <algorithm>

#include "coordinator/repair/repair.hpp"

namespace farheap::coordinator {
namespace {

constexpr std::size_t kHeapsInOneRun = 256;
/// A load that has only paused would have to widen its heap again.
constexpr Duration kCalmBeforeGathering = std::chrono::seconds(30);

Server* emptiest_home(Pool& pool, const Placer& placer, ShardIndex index, Role role,
                      const Server& stray, std::uint64_t bytes) {
  Server* best = nullptr;
  for (const auto& [id, copies] : placer.spread().copies(role)) {
    Server& home = pool.roster.at(id);
    if (placer.spread().is_home(id, role) && !busy_moving(home) &&
        fullness(home, static_cast<double>(bytes)) <= placer.levels().comfortable() &&
        (best == nullptr || fullness(home) < fullness(*best)) &&
        placer.suits(home, index, stray.id(), bytes)) {
      best = &home;
    }
  }
  return best;
}

// With one home for preferred copies, partners can differ only in their second copies.
void part_from_partner(Pool& pool, Heap& heap, Placer& placer, ShardIndex index) {
  const std::vector<protocol::Shard>& shards = heap.record.shards;
  const protocol::Shard& partner = shards[protocol::partner_of(index, shards.size())];
  Server& second = pool.roster.at(shards[index].members.back().server);
  if (!placer.spread().is_home(partner.members.front().server, Role::kPreferred) ||
      partner.members.back().server != second.id() || busy_moving(second)) {
    return;
  }
  Server* other =
      emptiest_home(pool, placer, index, Role::kSecond, second, pool.shard_bytes(heap, index));
  if (other != nullptr && !placer.spread().is_home(other->id(), Role::kPreferred))
    move_copy(pool, placer, heap, index, second, *other);
}

void gather(Pool& pool, Heap& heap, Placer& placer, Role role) {
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const protocol::Shard& shard = heap.record.shards[index];
    if (!is_movable(pool, shard)) continue;
    Server& stray = pool.roster.at(shard.members[role == Role::kPreferred ? 0 : 1].server);
    if (placer.spread().is_home(stray.id(), role) || busy_moving(stray)) continue;
    if (role == Role::kPreferred && placer.spread().is_home(shard.members[1].server, role) &&
        may_swap(pool, shard)) {
      swap_copies(pool, placer, heap, index);
    } else if (Server* home =
                   emptiest_home(pool, placer, index, role, stray, pool.shard_bytes(heap, index))) {
      move_copy(pool, placer, heap, index, stray, *home);
    } else if (role == Role::kPreferred && placer.spread().width(role) == 1) {
      part_from_partner(pool, heap, placer, index);
    }
  }
}

}  // namespace

void Gatherer::run() {
  const auto& names = pool_.catalog.names();
  const PoolFullness levels(pool_.roster);
  auto next = names.upper_bound(last_name_);
  for (std::size_t left = std::min(names.size(), kHeapsInOneRun); left > 0; --left, ++next) {
    if (next == names.end()) next = names.begin();
    last_name_ = next->first;
    Heap& heap = *pool_.catalog.find(next->second);
    if (heap.surges.within(kCalmBeforeGathering, pool_.now) || heap.snapshots.any(pool_.now) ||
        !pool_.has_heard_readers() || protocol::published_width(heap.record) != 0)
      continue;
    const HeapSpread spread(pool_, heap, levels);
    if (!spread.has_strays(Role::kPreferred) && !spread.has_strays(Role::kSecond)) continue;
    if (pool_.unsettled.contains(heap.id()) || !pool_.confirmed(heap)) continue;
    Placer placer(pool_, heap);
    for (const Role role : {Role::kPreferred, Role::kSecond}) gather(pool_, heap, placer, role);
  }
}

}  // namespace farheap::coordinator
