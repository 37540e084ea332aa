#include "frame/query/working_memory.hpp"

#include <malloc.h>

#include <algorithm>
#include <bit>
#include <mutex>
#include <utility>

namespace farheap::frame {
namespace {

/// Up to this much is no more than any program allocates without asking.
constexpr std::size_t kUnreservedBytes = std::size_t{256} << 10;
/// Keeps the rows of any one table or sort within 32 bits.
constexpr std::size_t kMaxBytes = std::size_t{8} << 30;

}  // namespace

WorkingMemory::WorkingMemory(ObjectSpace space, std::size_t wanted_bytes)
    : space_(std::move(space)) {
  const std::size_t budget_bytes = space_.local_budget_bytes();
  // The shares 1/4, 1/12, 1/24... add up to a half, however many queries run at once.
  const std::size_t place = ++running;
  const std::size_t share_bytes =
      std::max(budget_bytes / (2 * place * (place + 1)), kUnreservedBytes);
  limit_bytes_ = std::min(wanted_bytes != 0 ? wanted_bytes : share_bytes, kMaxBytes);
}

WorkingMemory::~WorkingMemory() {
  // The allocator would keep their buffers, outside the budget.
  if (held_long_rows_ && reserved_bytes_ > limit_bytes_ / 2) malloc_trim(0);
  --running;
}

void WorkingMemory::allow_long_rows(std::size_t bytes) {
  held_long_rows_ = true;
  limit_bytes_ = std::max(limit_bytes_, bytes);
}

void WorkingMemory::expect(std::uint64_t bytes) {
  bytes = std::min<std::uint64_t>(bytes, limit_bytes_);
  if (bytes <= std::max(reserved_bytes_.load(), kUnreservedBytes)) return;
  const std::scoped_lock lock(mutex_);
  const std::size_t total = std::min(std::bit_ceil(bytes), limit_bytes_);
  if (total <= reserved_bytes_) return;
  reservations_.push_back(space_.reserve_local(total - reserved_bytes_));
  reserved_bytes_ = total;
}

}  // namespace farheap::frame
