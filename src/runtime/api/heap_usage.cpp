#include "runtime/api/heap_usage.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>

#include "runtime/heap/core_heap.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kMostRootsShown = 100;
constexpr std::size_t kEnoughResidents = std::size_t{1} << 17;

using RowsBySpace = absl::flat_hash_map<SpaceIndex, std::size_t>;

RowsBySpace add_counts(CoreHeap& heap, HeapUsage& usage) {
  RowsBySpace rows;
  const auto show = [&](const CoreSpace& space) {
    auto row = std::ranges::find_if(
        usage.roots, [&](const Usage& any) { return any.stats.name == space.name(); });
    if (row == usage.roots.end())
      row = usage.roots.insert(row, {{.name = std::string(space.name())}});
    row->stats += space.stats();
    rows[space.index()] = static_cast<std::size_t>(row - usage.roots.begin());
  };
  const SpaceTable::Spaces spaces = heap.spaces().all(&usage.stats.total);
  std::vector<std::pair<std::uint64_t, const CoreSpace*>> busiest;
  for (const auto& space : spaces) {
    const ContainerStats stats = space->stats();
    usage.stats.total += stats;
    if (stats.name.empty()) continue;  // The catalog's own.
    if (!space->is_flushed()) {
      show(*space);
      continue;
    }
    busiest.emplace(std::ranges::upper_bound(busiest, stats.accesses, std::greater(),
                                             [](const auto& row) { return row.first; }),
                    stats.accesses, space.get());
    if (busiest.size() > kMostRootsShown) busiest.pop_back();
  }
  for (const auto& [accesses, space] : busiest) show(*space);
  return rows;
}

// Keys fall into the index's partitions by their hashes, so the first few are a fair sample.
void add_resident_bytes(const CoreHeap& heap, const RowsBySpace& rows, HeapUsage& usage) {
  const Store& store = heap.engine().store();
  std::size_t partitions = 0;
  std::size_t seen = 0;
  do {
    store.index.glance_at(partitions, Scheduler::pins().lookup_slot(), [&](const Entry& entry) {
      ++seen;
      if (store.group_of(entry) != &heap) return;
      usage.resident_bytes += entry.bytes();
      if (const auto row = rows.find(entry.space()); row != rows.end())
        usage.roots[row->second].resident_bytes += entry.bytes();
    });
  } while (++partitions < store.index.partitions() && seen < kEnoughResidents);
  const auto scale = [&](std::uint64_t& bytes) {
    bytes = bytes * store.index.partitions() / partitions;
  };
  scale(usage.resident_bytes);
  for (Usage& root : usage.roots) scale(root.resident_bytes);
}

}  // namespace

HeapUsage HeapUsage::of(CoreHeap& heap) {
  HeapUsage usage;
  add_resident_bytes(heap, add_counts(heap, usage), usage);
  usage.stats.budget_bytes = heap.engine().store().arena.limit_bytes();
  heap.meters().report_models(usage.stats);
  if (const PointerTypes* types = heap.meters().pointer_types())
    usage.pointer_types = types->usages(Scheduler::pins().lookup_slot());
  return usage;
}

}  // namespace farheap::runtime
