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
  explicit Packing(const std::vector<double>& capacities)
      : capacity_bytes_(std::accumulate(capacities.begin(), capacities.end(), 0.0)) {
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
        mean_of_largest(((2 * shard_bytes.size()) + bins_.size() - 1) / bins_.size());
    const bool is_lopsided = shard_bytes.front() > 2 * mean;
    used_bytes_ += 2 * mean * static_cast<double>(shard_bytes.size());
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
    for (const Shard& shard : shards_) {
      for (const std::size_t bin : {take_emptiest(), take_emptiest()}) {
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
  double capacity_bytes_;
  double used_bytes_ = 0;
  double gap_bytes_ = 0;
};

std::set<HeapId> heaps_with_a_shard_over(double bytes, const std::vector<const Server*>& servers) {
  const auto is_over = [&](const protocol::ShardUsage& shard) {
    return static_cast<double>(shard.bytes) > bytes;
  };
  std::set<HeapId> heaps;
  for (const Server* server : servers) {
    for (const auto& [heap, report] : server->heaps) {
      if (std::ranges::any_of(report.shards, is_over)) heaps.insert(heap);
    }
  }
  return heaps;
}

}  // namespace

std::map<HeapId, std::uint64_t> packing_limits(Pool& pool) {
  const std::vector<const Server*> servers = counted_servers(pool.roster);
  const bool by_domain = keeps_room_for_a_domain(pool);
  // What may fail at once.
  const auto unit_of = [&](const Server* server) -> std::string_view {
    return by_domain ? server->about.failure_domain : server->about.address;
  };
  std::map<std::string_view, double> units;
  for (const Server* server : servers) {
    if (!server->assigned.draining) units[unit_of(server)] += server->capacity();
  }
  if (units.empty()) return {};
  const auto [largest, largest_bytes] =
      *std::ranges::max_element(units, {}, [](const auto& unit) { return unit.second; });
  std::vector<double> capacities;
  for (const Server* server : servers) {
    if (!server->assigned.draining && unit_of(server) != largest)
      capacities.push_back(server->capacity());
  }
  // Two survivors hold every shard, and so have no gaps.
  if (capacities.size() <= 2) return {};
  std::ranges::sort(capacities);
  const double covered_gap = largest_bytes / 8 / static_cast<double>(capacities.size());
  // That is left for credit, which follows a shard and is not spread evenly.
  for (double& bytes : capacities) bytes -= covered_gap / 2;

  Packing packing(capacities);
  std::map<HeapId, double> sizes;
  for (const HeapId id : heaps_with_a_shard_over(covered_gap, servers)) {
    const Heap* heap = pool.catalog.find(id);
    std::vector<double> shard_bytes;
    for (ShardIndex index = 0; heap != nullptr && index < heap->record.shards.size(); ++index) {
      sizes[id] +=
          2 * shard_bytes.emplace_back(static_cast<double>(pool.shard_bytes(*heap, index)));
    }
    if (sizes[id] > 0) packing.add(id, std::move(shard_bytes));
  }
  std::map<HeapId, std::uint64_t> limits;
  for (const auto& [id, growth] : packing.pack()) {
    if (growth < kAmpleGrowth)
      limits[id] = static_cast<std::uint64_t>(sizes[id] * std::max(1 + growth, 0.0));
  }
  return limits;
}

}  // namespace farheap::coordinator
