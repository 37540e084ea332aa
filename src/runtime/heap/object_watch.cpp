#include "runtime/heap/object_watch.hpp"

#include <algorithm>
#include <utility>

#include "base/per_thread.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/prefetch/neighbourhoods.hpp"
#include "runtime/prefetch/thread_prefetcher.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint32_t kAccessesAfterMiss = 64;
constexpr std::uint32_t kAccessesAfterFetch = 1024;
// Distances between these cannot overflow.
constexpr ItemRange kAllNumbers{1, std::uint64_t{1} << 62};
// What lies next to the objects that were used may be of any size.
constexpr std::size_t kMostTimesUsualSize = 4;
// Larger objects gain too little from company to be worth a guess.
constexpr std::size_t kLargestNeighbourBytes = 2048;

constinit thread_local bool just_missed = false;
constinit thread_local std::size_t misses_to_ignore = 0;

PrefetchPlan plan_after(CoreSpace& objects, std::uint64_t number, Prefetcher& prefetcher) {
  const PrefetchPlan stream =
      prefetcher.visit(number, kAllNumbers, ObjectSpace({std::shared_ptr<void>(), &objects}));
  const bool stray_miss = std::exchange(just_missed, false) && !stream.streaming &&
                          prefetcher.chunk_bytes() <= kLargestNeighbourBytes;
  const ItemRange block = per_thread<Neighbourhoods>().visit(number, stray_miss);
  if (block.empty()) return stream;
  return {.first_item = block.begin, .stride = 1, .count = Neighbourhoods::kBlockItems};
}

}  // namespace

constinit thread_local std::uint32_t ObjectWatch::accesses_left = 0;

void ObjectWatch::note_miss() const {
  if (!enabled_) return;
  if (misses_to_ignore != 0) {
    --misses_to_ignore;
    return;
  }
  just_missed = true;
  accesses_left = std::max(accesses_left, kAccessesAfterMiss);
}

void ObjectWatch::stop(std::size_t objects) const {
  if (!enabled_) return;
  accesses_left = 0;
  misses_to_ignore = objects;
}

void ObjectWatch::follow(CoreSpace& objects, std::string_view key, std::size_t value_bytes,
                         Access access) {
  --accesses_left;
  if (key.size() != sizeof(std::uint64_t)) return;
  const std::uint64_t number = Stored<std::uint64_t>::load(key);
  if (!kAllNumbers.contains(number)) return;
  Prefetcher& prefetcher = thread_prefetcher(objects.seed(), 1, value_bytes);
  prefetcher.saw_chunk_bytes(value_bytes);
  PrefetchPlan plan = plan_after(objects, number, prefetcher);
  if (plan.count == 0) return;
  const std::uint64_t unmade = objects.heap().hooks().first_unused_id_near(number);
  while (plan.count != 0 && plan.stride > 0 && plan.chunk(plan.count - 1) >= unmade) --plan.count;
  const std::size_t most_bytes = kMostTimesUsualSize * prefetcher.chunk_bytes();
  plan.for_each_batch([&](std::span<const std::string_view> keys) {
    if (objects.prefetch(keys, access, most_bytes) != 0) accesses_left = kAccessesAfterFetch;
  });
}

}  // namespace farheap::runtime
