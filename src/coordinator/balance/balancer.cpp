#include "coordinator/balance/balancer.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "coordinator/balance/version_spreader.hpp"
#include "coordinator/repair/repair.hpp"
#include "coordinator/repair/repair_room.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::Shard;

constexpr Duration kBalanceInterval = 250ms;
/// Reports are taken at different instants, so a pool that is filling always looks uneven.
constexpr Duration kUnevenFor = 1500ms;
constexpr Duration kReportLag = 300ms;
constexpr Duration kMoveForLoadStandsFor = 1h;
constexpr double kTolerance = PoolFullness::kTolerance;
constexpr double kLeastGapBytes = 128 << 10;
constexpr double kLeastGapShare = 1.0 / 1024;
constexpr Duration kLongestClearing = 1min;
constexpr std::size_t kSourcesInOneRound = 32;

bool evens_out(const Server& source, const Server& target, std::uint64_t bytes) {
  const auto amount = static_cast<double>(bytes);
  // Reports lag, so small shards would go back and forth for ever across a smaller gap.
  const double least_gap = std::min(kLeastGapBytes / source.capacity(), kLeastGapShare);
  // What is kept for a crashed owner's writes would go along, and the target be as full.
  if (source.assigned.copies == 1 && target.capacity() <= source.capacity()) return false;
  return bytes > 0 && !busy_moving(target) && fullness(source) - fullness(target) >= least_gap &&
         fullness(target, amount) <= fullness(source, -amount / 2);
}

/// Those that a move would part from their partners come first.
std::vector<ShardIndex> movable_shards(Pool& pool, const Heap& heap, const Server& source,
                                       bool urgent) {
  std::vector<ShardIndex> shards;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const Shard& shard = heap.record.shards[index];
    if (!shard.holds(source.id())) continue;
    if (urgent ? is_movable(pool, shard) : can_spare(pool, heap, index, source))
      shards.push_back(index);
  }
  std::ranges::stable_partition(shards, [&](ShardIndex index) {
    return shares_pair_with_partner(heap.record.shards, index);
  });
  return shards;
}

/// The heaps on a server, those with the most bytes there first.
std::vector<std::pair<std::uint64_t, HeapId>> heaps_by_size(const Server& server) {
  std::vector<std::pair<std::uint64_t, HeapId>> heaps;
  for (const auto& [heap, copies] : server.assigned.copies_by_heap) {
    const protocol::HeapReport* report = server.report_on(heap);
    if (report != nullptr) heaps.emplace_back(report->used_bytes(), heap);
  }
  std::ranges::sort(heaps, std::greater{});
  return heaps;
}

}  // namespace

void Balancer::survey() {
  ranked_.clear();
  for (auto& [id, server] : pool_.roster.servers()) {
    if (server.takes_shards()) ranked_.push_back(&server);
  }
  levels_ = PoolFullness(pool_.roster);
  std::ranges::stable_sort(ranked_, {}, [](const Server* server) { return fullness(*server); });
}

void Balancer::leave_out_unsteady() {
  // As a transfer ends, reports and records disagree about its bytes, and moves that trusted either
  // would overshoot.
  const auto unsteady = [&](const Server* server) {
    const Assignment& assigned = server->assigned;
    return assigned.transfers > 0 || pool_.now - assigned.transferring_at < kReportLag;
  };
  // A server stays counted as overloaded while its moves run, so it does not wait again after them.
  for (auto& [id, streak] : overloaded_) {
    const Server* server = pool_.roster.find(id);
    if (server != nullptr && unsteady(server)) streak.extend(pool_.now);
  }
  std::erase_if(ranked_, unsteady);
}

void Balancer::tick() {
  if (pool_.now < due_at_) return;
  due_at_ = pool_.now + kBalanceInterval;
  if (pool_.stranded.within(2 * kBalanceInterval, pool_.now)) {
    make_room_for_repair();
    if (pool_.now < pool_.clearing_until) return;
  }
  if (pool_.policy.rebalance) widener_.tick();
  survey();
  // Moves would take bandwidth from a repair. One that is stuck may need the room that they make.
  const auto repairs = [](const Server* server) {
    return server->assigned.repairing &&
           std::ranges::count(server->latest.fills, protocol::FillState::kRunning,
                              &protocol::FillReport::state) > 0;
  };
  // What is even depends on where a drain ends, and on whether a server comes back.
  const auto drains = [](const auto& entry) {
    const Assignment& assigned = entry.second.assigned;
    return (assigned.draining && assigned.transfers > 0) || assigned.is_substitute;
  };
  if (ranked_.size() < 3 || std::ranges::any_of(ranked_, repairs) ||
      std::ranges::any_of(pool_.roster.servers(), drains)) {
    return;
  }
  spread_versions(pool_);
  if (!pool_.policy.rebalance) return;
  leave_out_unsteady();
  if (!ranked_.empty()) even_out();
  gatherer_.run();
}

// A server far below the mean, such as a new one, draws from every server above it.
bool Balancer::has_vacant_server() const {
  return fullness(*ranked_.front()) < levels_.mean * (1 - 2 * kTolerance);
}

void Balancer::even_out() {
  std::erase_if(overloaded_, [&](const auto& entry) { return !entry.second.active(pool_.now); });
  const double least = fullness(*ranked_.front());
  const double ceiling = has_vacant_server() ? levels_.mean : levels_.balanced();
  std::size_t tried = 0;
  for (Server* source : std::views::reverse(ranked_)) {
    if (fullness(*source) <= ceiling) break;
    if ((fullness(*source) - least) * source->capacity() < kLeastGapBytes) continue;
    Streak& streak = overloaded_[source->id()];
    if (streak.extend(pool_.now) < kUnevenFor || ++tried > kSourcesInOneRound) continue;
    // After a fruitless search, wait as long again before the next.
    if (!unload(*source, false)) streak = {};
  }
}

// The only room left may be on the server that holds a shard's other copy. A difference that is
// too small to rebalance is then what stops the repair.
void Balancer::make_room_for_repair() {
  // Room that is being cleared makes the pool uneven, and must last until the repair has taken it.
  if (pool_.now < pool_.clearing_until && !is_steady()) return;
  pool_.clearing_until = {};
  survey();
  for (Server* source : std::views::reverse(ranked_)) {
    if (fullness(*source) > PoolFullness::kLeastCrowded && source->assigned.outgoing_bytes == 0)
      unload(*source, true);
  }
  if (is_steady() && clear_room_for_a_repair(pool_))
    pool_.clearing_until = pool_.now + kLongestClearing;
}

bool Balancer::is_steady() {
  survey();
  const std::size_t staying = ranked_.size();
  leave_out_unsteady();
  return ranked_.size() == staying;
}

bool Balancer::relieve(Server& server) {
  if (server.assigned.outgoing_bytes > 0) return true;
  survey();
  return unload(server, true);
}

bool Balancer::may_relieve_soon(const Server& server) const {
  return std::ranges::any_of(pool_.roster.servers(), [&](const auto& entry) {
    const Server& other = entry.second;
    if (!other.up()) return false;
    const auto in_flux = [&](const auto& copies) {
      const Heap& heap = *pool_.catalog.find(copies.first);
      const bool transferring = other.assigned.transfers > 0 && pool_.unsettled.contains(heap.id());
      return transferring || heap.had_trouble_with(other.id(), kComplaintsFreshFor, pool_.now);
    };
    return !other.audible || std::ranges::any_of(server.assigned.copies_by_heap, in_flux);
  });
}

double Balancer::goal_of(Pass pass, bool urgent, const PoolFullness& levels) {
  return pass >= Pass::kWidening && !urgent ? levels.comfortable() : levels.mean;
}

bool Balancer::unload(Server& source, bool urgent) {
  const bool may_widen = urgent || fullness(source) > levels_.crowded();
  const auto heaps = heaps_by_size(source);
  bool moved = false;
  for (const Pass pass :
       {Pass::kGroups, Pass::kWithinHomes, Pass::kWidening, Pass::kJoiningPartners}) {
    if (pass == Pass::kWidening && !may_widen) break;
    for (const auto& [bytes, id] : heaps) {
      if (fullness(source) <= goal_of(pass, urgent, levels_) || busy_moving(source)) break;
      Heap& heap = *pool_.catalog.find(id);
      // Otherwise the move that cooled a server would be the first to be undone.
      const bool stays =
          !may_widen && (protocol::published_width(heap.record) != 0 ||
                         (heap.moved_for_load_at != Instant{} &&
                          pool_.now - heap.moved_for_load_at < kMoveForLoadStandsFor));
      if (stays || (!may_widen && heap.snapshots.any(pool_.now)) || !pool_.confirmed(heap))
        continue;
      const std::vector<ShardIndex> shards = movable_shards(pool_, heap, source, urgent);
      moved |= pass == Pass::kGroups ? move_group(source, heap, shards)
                                     : move_singly(source, heap, shards, pass, urgent);
    }
  }
  return moved;
}

bool Balancer::move_group(Server& source, Heap& heap, const std::vector<ShardIndex>& shards) {
  if (shards.empty() || shards.size() != source.assigned.copies_by_heap.at(heap.id())) return false;
  std::uint64_t bytes = 0;
  for (const ShardIndex index : shards) bytes += pool_.shard_bytes(heap, index);
  const auto amount = static_cast<double>(bytes);
  // Nothing smaller can go to a new server without widening its heap.
  if (fullness(source, -amount) < levels_.mean * (1 - kTolerance) && !has_vacant_server()) {
    return false;
  }
  Placer placer(pool_, heap);
  const auto target = std::ranges::find_if(ranked_, [&](const Server* server) {
    const auto suits = [&](ShardIndex index) {
      return placer.suits(*server, index, source.id(), bytes);
    };
    return fullness(*server, amount) <= (levels_.mean + levels_.balanced()) / 2 &&
           evens_out(source, *server, bytes) && !placer.uses(*server) &&
           std::ranges::all_of(shards, suits);
  });
  if (target == ranked_.end()) return false;
  for (const ShardIndex index : shards) move_copy(pool_, placer, heap, index, source, **target);
  return true;
}

bool Balancer::move_singly(Server& source, Heap& heap, const std::vector<ShardIndex>& shards,
                           Pass pass, bool urgent) {
  Placer placer(pool_, heap, urgent);
  if (pass == Pass::kJoiningPartners) placer.let_partners_meet();
  const bool is_choice_to_widen = pass >= Pass::kWidening && !urgent;
  if (is_choice_to_widen && protocol::asked_read_width(heap.record) != 0 &&
      fullness(source) <= placer.levels().crowded()) {
    return false;
  }
  bool moved = false;
  for (const ShardIndex index : shards) {
    if (fullness(source) <= goal_of(pass, urgent, levels_.for_heap(heap.record)) ||
        busy_moving(source))
      break;
    const Shard& shard = heap.record.shards[index];
    const Role role = role_of(shard, source.id());
    const std::uint64_t bytes = pool_.shard_bytes(heap, index);
    const auto rank = [&](const Server& server) {
      const bool fills_up = fullness(server, static_cast<double>(bytes)) > levels_.comfortable();
      return std::tuple(fills_up, placer.widening(server, role),
                        placer.spread().is_overweight(server.id(), role), fullness(server));
    };
    Server* best = nullptr;
    for (Server* server : ranked_) {
      if (evens_out(source, *server, bytes) &&
          (pass >= Pass::kWidening || placer.widening(*server, role) == 0) &&
          (best == nullptr || rank(*server) < rank(*best)) &&
          placer.suits(*server, index, source.id(), bytes)) {
        best = server;
      }
    }
    if (best == nullptr) continue;
    move_copy(pool_, placer, heap, index, source, *best);
    moved = true;
  }
  return moved;
}

}  // namespace farheap::coordinator
