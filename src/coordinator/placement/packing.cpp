#include "coordinator/placement/packing.hpp"

#include <algorithm>
#include <functional>
#include <numeric>
#include <queue>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "coordinator/placement/space.hpp"

namespace farheap::coordinator {
namespace {

/// A heap that may grow by this many times its size needs no limit yet.
constexpr double kAmpleGrowth = 7;

class Packing {
 public:
  /// The servers hold that many copies of each shard between them.
  Packing(const std::vector<double>& capacities, std::size_t copies)
      : copies_(copies),
        capacity_bytes_(std::accumulate(capacities.begin(), capacities.end(), 0.0)) {
    for (const double bytes : capacities) bins_.push_back({.free_bytes = bytes});
  }

  void add(HeapId heap, std::vector<double> shard_bytes) {
    std::ranges::sort(shard_bytes, std::greater{});
    const auto mean_of_largest = [&](std::size_t count) {
      return std::accumulate(shard_bytes.data(), shard_bytes.data() + count, 0.0) /
             static_cast<double>(count);
    };
    const double mean = mean_of_largest(shard_bytes.size());
    // A repair does not deal the shards out afresh, so one server may end with the largest ones.
    const double usual =
        mean_of_largest(((copies_ * shard_bytes.size()) + bins_.size() - 1) / bins_.size());
    const bool is_lopsided = shard_bytes.front() > 2 * mean;
    used_bytes_ += mean * static_cast<double>(copies_ * shard_bytes.size());
    gap_bytes_ = std::max(gap_bytes_, is_lopsided ? shard_bytes.front() : mean);
    for (const double bytes : shard_bytes)
      shards_.push_back({heap, is_lopsided ? bytes : usual, mean});
  }

  /// By how many times its size each heap may grow, if all do so together.
  std::map<HeapId, double> pack() {
    std::ranges::stable_sort(shards_, std::greater{}, &Shard::bytes);
    std::priority_queue<std::pair<double, std::size_t>> emptiest;
    for (std::size_t bin = 0; bin < bins_.size(); ++bin) emptiest.emplace(bins_[bin].rank(), bin);
    const auto take_emptiest = [&] {
      const std::size_t bin = emptiest.top().second;
      emptiest.pop();
      return bin;
    };
    std::vector<std::pair<HeapId, std::size_t>> places;
    std::vector<std::size_t> chosen(copies_);
    for (const Shard& shard : shards_) {
      std::ranges::generate(chosen, take_emptiest);
      for (const std::size_t bin : chosen) {
        bins_[bin].free_bytes -= shard.bytes;
        bins_[bin].growing_bytes += shard.growing_bytes;
        emptiest.emplace(bins_[bin].rank(), bin);
        places.emplace_back(shard.heap, bin);
      }
    }
    // A repair swaps no shards, so none may outgrow smaller ones that are out of room.
    std::map<HeapId, double> growths;
    double least = kAmpleGrowth;
    std::ranges::reverse(places);
    for (const auto& [heap, bin] : places) {
      least = std::min(least, bins_[bin].free_bytes / bins_[bin].growing_bytes);
      growths[heap] = std::max(least, growth_in_any_order());
    }
    return growths;
  }

 private:
  struct Shard {
    HeapId heap = 0;
    double bytes = 0;
    double growing_bytes = 0;  // What it gains if its heap doubles. New keys fall evenly.
  };

  struct Bin {
    double free_bytes = 0;
    double growing_bytes = 0;

    /// It looks a little ahead, so that empty shards are spread too.
    double rank() const { return free_bytes - (growing_bytes / 16); }
  };

  /// It leaves a whole shard's gap on every server.
  double growth_in_any_order() const {
    return (capacity_bytes_ / (used_bytes_ + (static_cast<double>(bins_.size()) * gap_bytes_))) - 1;
  }

  std::vector<Bin> bins_;
  std::vector<Shard> shards_;
  std::size_t copies_;
  double capacity_bytes_;
  double used_bytes_ = 0;
  double gap_bytes_ = 0;
};

std::set<HeapId> heaps_with_a_shard_over(double bytes, const std::vector<const Server*>& servers) {
  std::set<HeapId> heaps;
  for (const Server* server : servers) {
    for (const auto& [heap, report] : server->heaps) {
      const std::uint64_t credit = server->credit_per_shard(heap);
      const auto is_over = [&](const protocol::ShardUsage& shard) {
        return static_cast<double>(shard.bytes + credit) > bytes;
      };
      if (std::ranges::any_of(report.shards, is_over)) heaps.insert(heap);
    }
  }
  return heaps;
}

/// Servers that must hold so many copies of each shard once they have lost their largest unit.
struct Group {
  std::vector<const Server*> servers;
  std::size_t copies = 2;
  bool loses_a_domain = false;
};

/// Lowers `limits` to what the group can hold.
void pack_group(Pool& pool, const Group& group, std::map<HeapId, std::uint64_t>& limits) {
  const auto unit_of = [&](const Server* server) -> std::string_view {
    return group.loses_a_domain ? server->about.failure_domain : server->about.address;
  };
  std::map<std::string_view, double> units;
  for (const Server* server : group.servers) {
    if (!server->assigned.draining) units[unit_of(server)] += server->capacity();
  }
  if (units.empty()) return;
  const auto [largest, largest_bytes] =
      *std::ranges::max_element(units, {}, [](const auto& unit) { return unit.second; });
  std::vector<double> capacities;
  for (const Server* server : group.servers) {
    if (!server->assigned.draining && unit_of(server) != largest)
      capacities.push_back(server->capacity());
  }
  // So few survivors each hold every shard, and so have no gaps.
  if (capacities.size() <= group.copies) return;
  std::ranges::sort(capacities);
  const double covered_gap = largest_bytes / 8 / static_cast<double>(capacities.size());
  // That is left for credit, which follows a shard and is not spread evenly.
  for (double& bytes : capacities) bytes -= covered_gap / 2;

  Packing packing(capacities, group.copies);
  std::map<HeapId, double> sizes;
  for (const HeapId id : heaps_with_a_shard_over(covered_gap, group.servers)) {
    const Heap* heap = pool.catalog.find(id);
    std::vector<double> shard_bytes;
    for (ShardIndex index = 0; heap != nullptr && index < heap->record.shards.size(); ++index) {
      shard_bytes.push_back(static_cast<double>(pool.shard_bytes_with_credit(*heap, index)));
      sizes[id] += 2 * shard_bytes.back();
    }
    if (sizes[id] > 0) packing.add(id, std::move(shard_bytes));
  }
  for (const auto& [id, growth] : packing.pack()) {
    if (growth >= kAmpleGrowth) continue;
    const auto bytes = static_cast<std::uint64_t>(sizes[id] * std::max(1 + growth, 0.0));
    std::uint64_t& limit = limits.try_emplace(id, bytes).first->second;
    limit = std::min(limit, bytes);
  }
}

}  // namespace

std::map<HeapId, std::uint64_t> packing_limits(Pool& pool) {
  const std::vector<const Server*> servers = counted_servers(pool.roster);
  std::map<HeapId, std::uint64_t> limits;
  pack_group(pool, {.servers = servers, .loses_a_domain = keeps_room_for_a_domain(pool)}, limits);
  if (!keeps_room_in_two_domains(pool)) return limits;
  std::map<std::string_view, Group> domains;
  for (const Server* server : servers)
    domains.try_emplace(server->about.failure_domain, Group{.copies = 1})
        .first->second.servers.push_back(server);
  for (const auto& [name, domain] : domains) pack_group(pool, domain, limits);
  return limits;
}

}  // namespace farheap::coordinator
