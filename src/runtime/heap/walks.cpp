#include "runtime/heap/walks.hpp"

#include <absl/container/inlined_vector.h>

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/prefetch/thread_prefetcher.hpp"

namespace farheap::runtime {
namespace {

// Distances between these cannot overflow.
constexpr ItemRange kAllPositions{MakingOrder::kPageIds, std::uint64_t{1} << 62};
// What lies next to the objects that were used may be of any size.
constexpr std::size_t kMostTimesUsualSize = 4;
// Random misses would each sort a page for nothing, so they do it only in bursts.
constexpr std::uint64_t kSortsInBurst = 16;
constexpr std::uint64_t kMissesPerBurst = 128;

// Whether any of the first 64 was not resident.
bool prefetch_ids(CoreSpace& objects, std::span<const std::uint64_t> ids, Access access,
                  std::size_t most_bytes) {
  absl::InlinedVector<std::string_view, 64> keys;
  for (const std::uint64_t& id : ids) {
    if (objects.heap().hooks().may_guess(id))
      keys.emplace_back(reinterpret_cast<const char*>(&id), sizeof id);
  }
  return objects.prefetch(keys, access, most_bytes) != 0;
}

}  // namespace

Walks::Outcome Walks::visit(CoreSpace& objects, const MakingOrder& order, const Step& step) {
  if (!kAllPositions.contains(step.id)) return {};
  if (!order.has_page_of(step.id) && !is_worth_sorting(step)) return {};
  const std::uint64_t position = order.position_of(step.id);
  Prefetcher& prefetcher =
      thread_prefetcher(objects.seed() + (order.is_plain() ? 0 : 1), 1, step.value_bytes);
  prefetcher.saw_chunk_bytes(step.value_bytes);
  PrefetchPlan plan =
      prefetcher.visit(position, kAllPositions, ObjectSpace({std::shared_ptr<void>(), &objects}));
  const bool is_stray_miss =
      step.missed && !plan.streaming && prefetcher.chunk_bytes() <= kLargestNeighbourBytes;
  if (const ItemRange block = neighbourhoods_.visit(position, is_stray_miss); !block.empty()) {
    plan = {.first_item = block.begin, .stride = 1, .count = Neighbourhoods::kBlockItems};
  }
  if (plan.count == 0) return {.is_on_walk = plan.streaming};
  const std::uint64_t unmade = objects.heap().hooks().first_unused_near(position);
  while (plan.count != 0 && plan.stride > 0 && plan.chunk(plan.count - 1) >= unmade) --plan.count;
  const std::size_t most_bytes = kMostTimesUsualSize * prefetcher.chunk_bytes();
  return {true, fetch(objects, order, plan, step.access, most_bytes)};
}

bool Walks::fetch_block(CoreSpace& objects, const MakingOrder& order, ItemRange positions,
                        const Step& step) {
  if (!kAllPositions.contains(positions.begin)) return false;
  const PrefetchPlan plan{.first_item = positions.begin,
                          .stride = 1,
                          .count = static_cast<std::uint32_t>(positions.size())};
  return fetch(objects, order, plan, step.access, kMostTimesUsualSize * step.value_bytes);
}

bool Walks::is_worth_sorting(const Step& step) {
  const std::uint64_t page = step.id / MakingOrder::kPageIds;
  if (mark_of(page) == static_cast<std::uint16_t>(page)) {
    ++mark_of(page);
    return true;
  }
  return step.missed && stray_misses_++ % kMissesPerBurst < kSortsInBurst;
}

bool Walks::fetch(CoreSpace& objects, const MakingOrder& order, const PrefetchPlan& plan,
                  Access access, std::size_t most_bytes) {
  bool found_any = false;
  absl::InlinedVector<std::uint64_t, 64> ids;
  for (std::uint32_t i = 0; i < plan.count; ++i) {
    const std::uint64_t page = plan.chunk(i) / MakingOrder::kPageIds;
    mark_of(page) = static_cast<std::uint16_t>(page);
    ids.push_back(order.id_at(plan.chunk(i)));
    if (ids.size() < ids.capacity() && i + 1 < plan.count) continue;
    found_any = prefetch_ids(objects, ids, access, most_bytes) || found_any;
    ids.clear();
  }
  if (found_any) stray_misses_ = 0;
  return found_any;
}

}  // namespace farheap::runtime
