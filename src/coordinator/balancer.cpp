#include "coordinator/balancer.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "coordinator/repair.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::Shard;

constexpr Duration kBalanceInterval = 250ms;
/// Reports are taken at different instants, so a pool that is filling always looks uneven.
constexpr Duration kUnevenFor = 1500ms;
constexpr Duration kReportLag = 300ms;
constexpr double kTolerance = 0.08;
constexpr double kLeastGapBytes = 128 << 10;
constexpr std::size_t kSourcesInOneRound = 32;

double fullness(const Server& server, double more_bytes = 0) {
  return (server.settled_bytes() + more_bytes) / server.capacity();
}

bool evens_out(const Server& source, const Server& target, std::uint64_t bytes) {
  const auto amount = static_cast<double>(bytes);
  return bytes > 0 && !busy_moving(target) &&
         fullness(target, amount) <= fullness(source, -amount / 2);
}

std::vector<ShardIndex> movable_shards(Pool& pool, const Heap& heap, const Server& source) {
  std::vector<ShardIndex> shards;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const Shard& shard = heap.record.shards[index];
    if (shard.members.size() == 2 && shard.settled() && shard.holds(source.id()) &&
        pool.roster.at(shard.members[0].server).audible &&
        pool.roster.at(shard.members[1].server).audible) {
      shards.push_back(index);
    }
  }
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
  total_bytes_ = 0;
  double capacity = 1;
  for (auto& [id, server] : pool_.roster.servers()) {
    if (!server.takes_shards()) continue;
    ranked_.push_back(&server);
    total_bytes_ += server.settled_bytes();
    capacity += server.capacity();
  }
  taker_count_ = ranked_.size();
  mean_fullness_ = total_bytes_ / capacity;
  std::ranges::stable_sort(ranked_, {}, [](const Server* server) { return fullness(*server); });
}

void Balancer::leave_out_unsteady() {
  // As a transfer ends, reports and records disagree about its bytes, and moves that trusted either
  // would overshoot.
  const auto unsteady = [&](const Server* server) {
    const Assignment& assigned = server->assigned;
    return assigned.transfers > 0 || pool_.now - assigned.transferring_at < kReportLag;
  };
  // One that is being unloaded need not prove its case again.
  for (auto& [id, streak] : overloaded_) {
    const Server* server = pool_.roster.find(id);
    if (server != nullptr && unsteady(server)) streak.extend(pool_.now);
  }
  std::erase_if(ranked_, unsteady);
}

void Balancer::tick() {
  if (pool_.now < due_at_) return;
  due_at_ = pool_.now + kBalanceInterval;
  if (pool_.stranded.within(2 * kBalanceInterval, pool_.now)) make_room_for_repair();
  if (!pool_.policy.rebalance) return;
  survey();
  // Moves would take bandwidth from a repair. One that is stuck may need the room that they make.
  const auto repairs = [](const Server* server) {
    return server->assigned.repairing &&
           std::ranges::count(server->latest.fills, protocol::FillState::kRunning,
                              &protocol::FillReport::state) > 0;
  };
  // What is even depends on where a drain ends, and on whether its server comes back.
  const auto drains = [](const auto& entry) {
    return entry.second.assigned.draining && entry.second.assigned.transfers > 0;
  };
  if (ranked_.size() < 3 || std::ranges::any_of(ranked_, repairs) ||
      std::ranges::any_of(pool_.roster.servers(), drains)) {
    return;
  }
  leave_out_unsteady();
  if (ranked_.empty()) return;
  std::erase_if(overloaded_, [&](const auto& entry) { return !entry.second.active(pool_.now); });
  const double least = fullness(*ranked_.front());
  // A server far below the mean, such as a new one, draws from every server above it.
  const bool vacancy = least < mean_fullness_ * (1 - 2 * kTolerance);
  const double ceiling = mean_fullness_ * (vacancy ? 1 : 1 + kTolerance);
  std::size_t tried = 0;
  for (Server* source : std::views::reverse(ranked_)) {
    if (fullness(*source) <= ceiling) break;
    if ((fullness(*source) - least) * source->capacity() < kLeastGapBytes) continue;
    Streak& streak = overloaded_[source->id()];
    if (streak.extend(pool_.now) < kUnevenFor || ++tried > kSourcesInOneRound) continue;
    // After a fruitless search, wait as long again before the next.
    if (!unload(*source, fullness(*source) > kCrowded)) streak = {};
  }
}

// The only room left may be on the server that holds a shard's other copy. A difference that is
// too small to rebalance is then what stops the repair.
void Balancer::make_room_for_repair() {
  survey();
  for (Server* source : std::views::reverse(ranked_)) {
    if (fullness(*source) > kCrowded && source->assigned.outgoing_bytes == 0) unload(*source, true);
  }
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

bool Balancer::unload(Server& source, bool urgent) {
  bool moved = false;
  const auto heaps = heaps_by_size(source);
  for (const bool whole : {true, false}) {
    for (const auto& [bytes, id] : heaps) {
      if (fullness(source) <= mean_fullness_ || busy_moving(source)) {
        return moved;
      }
      Heap& heap = *pool_.catalog.find(id);
      const bool overshoots =
          fullness(source, -static_cast<double>(bytes)) < mean_fullness_ * (1 - kTolerance);
      if ((whole && overshoots) || !pool_.confirmed(heap)) continue;
      const std::vector<ShardIndex> shards = movable_shards(pool_, heap, source);
      if (whole ? move_group(source, heap, shards) : move_singly(source, heap, shards, urgent)) {
        moved = true;
      }
    }
  }
  return moved;
}

bool Balancer::move_group(Server& source, Heap& heap, const std::vector<ShardIndex>& shards) {
  if (shards.size() != source.assigned.copies_by_heap.at(heap.id())) return false;
  std::uint64_t bytes = 0;
  for (const ShardIndex index : shards) bytes += pool_.shard_bytes(heap, index);
  Placer placer(pool_, heap);
  const auto target = std::ranges::find_if(ranked_, [&](const Server* server) {
    const auto suits = [&](ShardIndex index) {
      return placer.suits(*server, heap.record.shards[index], source.id(), bytes);
    };
    return fullness(*server, static_cast<double>(bytes)) <= mean_fullness_ * (1 + kTolerance / 2) &&
           evens_out(source, *server, bytes) && !placer.uses(*server) &&
           std::ranges::all_of(shards, suits);
  });
  if (target == ranked_.end()) return false;
  for (const ShardIndex index : shards) move_copy(pool_, placer, heap, index, source, **target);
  return true;
}

bool Balancer::move_singly(Server& source, Heap& heap, const std::vector<ShardIndex>& shards,
                           bool urgent) {
  Placer placer(pool_, heap, urgent);
  const std::array widths{width_allowed(heap, Role::kPreferred),
                          width_allowed(heap, Role::kSecond)};
  bool moved = false;
  for (const ShardIndex index : shards) {
    if (fullness(source) <= mean_fullness_ || busy_moving(source)) break;
    const Shard& shard = heap.record.shards[index];
    const Role role = role_of(shard, source.id());
    const std::uint64_t bytes = pool_.shard_bytes(heap, index);
    const auto rank = [&](const Server& server) {
      const bool widens = !placer.keeps_width(server, role, widths[static_cast<std::size_t>(role)]);
      return std::pair(widens, fullness(server));
    };
    Server* best = nullptr;
    for (Server* server : ranked_) {
      if (evens_out(source, *server, bytes) && (best == nullptr || rank(*server) < rank(*best)) &&
          placer.suits(*server, shard, source.id(), bytes)) {
        best = server;
      }
    }
    if (best == nullptr || (rank(*best).first && !urgent)) continue;
    move_copy(pool_, placer, heap, index, source, *best);
    moved = true;
  }
  return moved;
}

std::size_t Balancer::width_allowed(const Heap& heap, Role role) const {
  // A heap with a large share of the data needs as large a share of the servers, for the pool to be
  // even. With few heaps in the pool, evenness is not worth the packets.
  const double share = static_cast<double>(pool_.heap_bytes(heap)) / std::max(total_bytes_, 1.0);
  const auto servers =
      static_cast<std::size_t>(std::ceil(share * static_cast<double>(taker_count_)));
  const std::size_t needed = (std::min(servers, pool_.catalog.names().size()) * 5 + 7) / 8;
  const std::size_t read_width = pool_.policy.read_width;
  if (role == Role::kPreferred) return std::max(needed, read_width);
  // Second copies cost no read packets, so they spread a little if that puts every server to use.
  const std::size_t scatter = pool_.policy.scatter_width;
  const bool within_reach = taker_count_ <= read_width + scatter + scatter / 2;
  return std::max(needed, within_reach ? taker_count_ : scatter);
}

}  // namespace farheap::coordinator
