#include "server/store/memory_plan.hpp"

#include <algorithm>

#include "base/mapping.hpp"
#include "base/units.hpp"
#include "transport/connection.hpp"

namespace farheap::server {
namespace {

/// With this margin, a server of 1 GiB and up to four workers fits in 1.1 times its capacity.
constexpr std::uint64_t kLeastMarginBytes = 100 * kMiB;
constexpr std::uint64_t kCapacityInLeastMargin = kGiB;
constexpr std::size_t kWorkersInLeastMargin = 4;
constexpr std::uint64_t kMarginDivisor = 32;
constexpr std::uint64_t kMarginPerWorkerBytes = 8 * kMiB;

// What is not counted: code and libraries, each worker's stack and datagram queues, page tables.
constexpr std::uint64_t kProcessBytes = 16 * kMiB;
constexpr std::uint64_t kWorkerBytes = 2 * kMiB;
constexpr std::uint64_t kPageTablesDivisor = 384;

std::uint64_t beyond(std::uint64_t amount, std::uint64_t threshold) {
  return amount - std::min(amount, threshold);
}

}  // namespace

MemoryPlan MemoryPlan::of(std::uint64_t capacity_bytes, std::size_t workers) {
  const std::uint64_t bound = capacity_bytes + kLeastMarginBytes +
                              (beyond(capacity_bytes, kCapacityInLeastMargin) / kMarginDivisor) +
                              (beyond(workers, kWorkersInLeastMargin) * kMarginPerWorkerBytes);
  const std::uint64_t counted =
      bound - kProcessBytes - (workers * kWorkerBytes) - (capacity_bytes / kPageTablesDivisor);
  // While a frame is copied into the store, its buffer is freed a huge page behind.
  const std::uint64_t largest_frame =
      std::min<std::uint64_t>(transport::kMaxFrameBytes, capacity_bytes + kMiB) + kHugePageBytes;
  return {bound, counted, counted - largest_frame - kSmallBuffersBytes};
}

std::uint64_t capacity_within(std::uint64_t memory_bytes, std::size_t workers) {
  const std::uint64_t rest = beyond(memory_bytes, MemoryPlan::of(0, workers).bound_bytes);
  const std::uint64_t margin =
      (beyond(rest, kCapacityInLeastMargin) + kMarginDivisor) / (kMarginDivisor + 1);
  return std::min((rest - margin) / kMiB * kMiB, kMaxCapacityBytes);
}

}  // namespace farheap::server
