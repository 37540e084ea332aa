// Gathers an `Insight`, and works out what follows from it.
#include "farheap/insight.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string_view>
#include <utility>

#include "farheap/errors.hpp"
#include "farheap/heap.hpp"
#include "farheap/task.hpp"
#include "runtime/heap/core_heap.hpp"

namespace farheap {
namespace {

constexpr std::size_t kEnoughResidents = std::size_t{1} << 17;
constexpr std::size_t kTemporariesToldApart = 32;

using BytesBySpace = absl::flat_hash_map<runtime::SpaceIndex, std::uint64_t>;
using RowKey = std::pair<std::string_view, std::uint64_t>;

// Keys fall into the index's partitions by their hashes, so the first few are a fair sample.
BytesBySpace resident_bytes_in(const runtime::Index& index) {
  BytesBySpace bytes;
  std::size_t partitions = 0;
  for (std::size_t seen = 0; partitions < index.partitions() && seen < kEnoughResidents;) {
    index.glance_at(partitions++, runtime::Scheduler::pins().lookup_slot(),
                    [&](const runtime::Entry& entry) {
                      ++seen;
                      bytes[entry.space()] += entry.bytes();
                    });
    if (runtime::Scheduler::of_this_thread().has_other_tasks()) yield();
  }
  for (auto& [space, sum] : bytes) sum = sum * index.partitions() / partitions;
  return bytes;
}

// A count starts again if its container has been forgotten meanwhile.
template <class Count>
void take_off(Count& count, Count earlier) {
  if (count >= earlier) count -= earlier;
}

void take_off_counts(ContainerStats& stats, const ContainerStats& earlier) {
  take_off(stats.accesses, earlier.accesses);
  take_off(stats.misses, earlier.misses);
  take_off(stats.miss_time, earlier.miss_time);
  take_off(stats.write_backs, earlier.write_backs);
  take_off(stats.time_paced, earlier.time_paced);
}

void take_off_counts(FetchTimes& times, const FetchTimes& earlier) {
  take_off(times.sum, earlier.sum);
  for (std::size_t i = 0; i < times.counts.size(); ++i)
    take_off(times.counts[i], earlier.counts[i]);
}

}  // namespace

std::uint64_t FetchTimes::count() const { return std::reduce(counts.begin(), counts.end()); }

std::chrono::nanoseconds FetchTimes::quantile(double share) const {
  if (std::isnan(share) || share < 0 || share > 1)
    throw InvalidArgument("a quantile's share is from 0 to 1");
  const double rank = std::max(share * static_cast<double>(count()), 1.0);
  std::uint64_t below = 0;
  for (std::size_t bucket = 0; bucket < kBuckets; ++bucket) {
    below += counts[bucket];
    if (static_cast<double>(below) >= rank) return upper_bound(bucket);
  }
  return {};
}

Insight Heap::insight() const {
  runtime::CoreHeap& core = runtime::core_of(opened());
  const runtime::Store& store = core.engine().store();
  Insight insight;
  insight.heap = core.name();
  insight.budget_bytes = store.arena.limit_bytes();
  const BytesBySpace resident = resident_bytes_in(store.index);
  core.meters().add_to(insight);

  const auto spaces = core.spaces().all(&insight.total);
  absl::flat_hash_map<RowKey, std::size_t> rows;
  std::size_t temporaries = 0;
  for (const auto& space : spaces) {
    const bool is_told_apart = !space->is_flushed() && ++temporaries <= kTemporariesToldApart;
    const RowKey key(space->name().empty() ? "(internal)" : space->name(),
                     is_told_apart ? space->id() : 0);
    const auto [place, is_new] = rows.emplace(key, insight.containers.size());
    ContainerInsight& row =
        is_new ? insight.containers.emplace_back() : insight.containers[place->second];
    row.name = key.first;
    row.temporary_id = key.second;
    const ContainerStats stats = space->stats();
    const auto bytes = resident.find(space->index());
    for (ContainerInsight* sum : {&row, &insight.total}) {
      *sum += stats;
      if (bytes != resident.end()) sum->resident_bytes += bytes->second;
    }
  }
  return insight;
}

Insight Insight::since(const Insight& earlier) const {
  if (earlier.heap != heap || earlier.total.misses > total.misses)
    throw InvalidArgument("since() needs an earlier Insight of the same open heap");
  Insight span = *this;
  absl::flat_hash_map<RowKey, const ContainerInsight*> rows;
  for (const ContainerInsight& row : earlier.containers)
    rows[RowKey(row.name, row.temporary_id)] = &row;
  for (ContainerInsight& row : span.containers) {
    if (const auto found = rows.find(RowKey(row.name, row.temporary_id)); found != rows.end())
      take_off_counts(row, *found->second);
  }
  take_off_counts(span.total, earlier.total);
  take_off_counts(span.miss_times, earlier.miss_times);
  take_off_counts(span.prefetch_times, earlier.prefetch_times);
  for (std::size_t i = 0; i < modelled_misses.size(); ++i)
    take_off(span.modelled_misses[i], earlier.modelled_misses[i]);
  return span;
}

// The models give the shape, and the real misses the level. Sampled accesses are never counted, so
// it does not matter whether the most popular keys are in the sample.
std::vector<CurvePoint> Insight::miss_ratio_curve() const {
  constexpr std::size_t kPresent = 2;
  static_assert(kBudgetFactors[kPresent] == 1);
  const auto ratio_of = [this](std::uint64_t misses) {
    return static_cast<double>(misses) /
           static_cast<double>(std::max({total.accesses, total.misses, std::uint64_t{1}}));
  };
  const double real = ratio_of(total.misses);
  const double modelled = ratio_of(modelled_misses[kPresent]);
  std::vector<CurvePoint> curve;
  for (const double factor : kBudgetFactors)
    curve.push_back(
        {factor, static_cast<std::uint64_t>(factor * static_cast<double>(budget_bytes)), real});
  for (std::size_t i = kPresent; i-- != 0;) {
    curve[i].miss_ratio =
        std::clamp(real + ratio_of(modelled_misses[i]) - modelled, curve[i + 1].miss_ratio, 1.0);
  }
  // With no miss in the sample, nothing says that more room would help.
  for (std::size_t i = kPresent + 1; i < curve.size() && modelled_misses.front() != 0; ++i) {
    const double share_left = modelled > 0 ? ratio_of(modelled_misses[i]) / modelled : 0;
    curve[i].miss_ratio = std::min(real * share_left, curve[i - 1].miss_ratio);
  }
  return curve;
}

}  // namespace farheap
