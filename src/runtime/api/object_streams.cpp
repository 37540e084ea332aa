#include "runtime/api/object_streams.hpp"

#include "base/per_thread.hpp"
#include "farheap/prefetcher.hpp"
#include "runtime/heap/open_heap.hpp"

namespace farheap::runtime {
namespace {

// What lies beyond the end of a stream may be of any size.
constexpr std::size_t kMostTimesUsualSize = 4;

struct ObjectStreams {
  Prefetcher prefetcher{1, 0};
};

}  // namespace

void follow_object_streams(Space& objects, std::uint64_t number, std::size_t value_bytes,
                           Access access) {
  --watched_accesses;
  Prefetcher& prefetcher = per_thread<ObjectStreams>().prefetcher;
  prefetcher.saw_chunk_bytes(value_bytes);
  PrefetchPlan plan =
      prefetcher.visit(number, {1, INT64_MAX}, ObjectSpace({std::shared_ptr<void>(), &objects}));
  if (plan.count == 0) return;
  const std::uint64_t unmade = objects.heap().catalog().object_ids().first_unused_near(number);
  while (plan.count != 0 && plan.chunk(plan.count - 1) >= unmade) --plan.count;
  plan.for_each_batch([&](std::span<const std::string_view> keys) {
    if (objects.prefetch(keys, access, kMostTimesUsualSize * prefetcher.chunk_bytes()) != 0) {
      watched_accesses = kAccessesToWatch;
    }
  });
}

}  // namespace farheap::runtime
