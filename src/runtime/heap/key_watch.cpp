#include "runtime/heap/key_watch.hpp"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/per_thread.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/space.hpp"
#include "runtime/prefetch/neighbourhoods.hpp"
#include "runtime/prefetch/thread_prefetcher.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint32_t kAccessesAfterMiss = 64;
constexpr std::uint32_t kAccessesAfterFetch = 1024;
// Distances between numbers below this cannot overflow.
constexpr std::uint64_t kNumbersEnd = std::uint64_t{1} << 62;
// What lies next to the objects that were used may be of any size.
constexpr std::size_t kMostTimesUsualSize = 4;
// Larger objects gain too little from company to be worth a guess.
constexpr std::size_t kLargestNeighbourBytes = 2048;

struct LastMiss {
  std::uint64_t number = 0;
  std::uint64_t step = 0;
};
constinit thread_local std::array<LastMiss, 8> last_misses{};
constinit thread_local bool just_missed = false;
constinit thread_local bool left_alone = false;

std::optional<std::uint64_t> number_in(std::string_view key) {
  std::uint64_t number = 0;
  if (key.size() > sizeof number) return std::nullopt;
  key.copy(reinterpret_cast<char*>(&number), key.size());
  return number < kNumbersEnd ? std::optional(number) : std::nullopt;
}

}  // namespace

constinit thread_local std::uint32_t KeyWatch::accesses_left = 0;

void KeyWatch::stop() const {
  if (keys() == Keys::kOpaque) return;
  accesses_left = 0;
  left_alone = true;
}

void KeyWatch::start_if_promising(const Space& space, std::string_view key) const {
  const std::optional<std::uint64_t> number = number_in(key);
  if (!number || std::exchange(left_alone, false)) return;
  if (keys() == Keys::kIntegers) {
    LastMiss& last = last_misses[space.index() % last_misses.size()];
    const std::uint64_t step = *number - std::exchange(last.number, *number);
    if (step == 0 || step != std::exchange(last.step, step) ||
        Scheduler::of_this_thread().has_other_tasks())
      return;
  }
  just_missed = true;
  accesses_left = std::max(accesses_left, kAccessesAfterMiss);
}

void KeyWatch::follow(Space& space, std::string_view key, std::size_t value_bytes,
                      Access access) const {
  --accesses_left;
  const bool missed = std::exchange(just_missed, false);
  const std::optional<std::uint64_t> number = number_in(key);
  if (!number) return;
  Prefetcher& prefetcher = thread_prefetcher(space.seed(), 1, value_bytes);
  prefetcher.saw_chunk_bytes(value_bytes);
  const ItemRange all{
      0, key.size() < sizeof *number ? std::uint64_t{1} << (8 * key.size()) : kNumbersEnd};
  PrefetchPlan plan =
      prefetcher.visit(*number, all, ObjectSpace({std::shared_ptr<void>(), &space}));
  if (keys() == Keys::kObjectIds) {
    const bool stray_miss =
        missed && !plan.streaming && prefetcher.chunk_bytes() <= kLargestNeighbourBytes;
    const ItemRange block = per_thread<Neighbourhoods>().visit(*number, stray_miss);
    if (plan.count == 0 && !block.empty()) {
      plan = {.first_item = block.begin,
              .stride = 1,
              .count = static_cast<std::uint32_t>(block.size())};
    }
    if (plan.count == 0) return;
    const std::uint64_t unmade = space.heap().catalog().object_ids().first_unused_near(*number);
    while (plan.count != 0 && plan.stride > 0 && plan.chunk(plan.count - 1) >= unmade) --plan.count;
  }
  const std::size_t most_bytes = kMostTimesUsualSize * prefetcher.chunk_bytes();
  plan.for_each_batch(key.size(), [&](std::span<const std::string_view> keys) {
    if (space.prefetch(keys, access, most_bytes) != 0) accesses_left = kAccessesAfterFetch;
  });
}

}  // namespace farheap::runtime
