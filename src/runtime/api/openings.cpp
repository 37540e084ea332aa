// Ties a claim to the opening of its heap in which it was made.
#include "runtime/api/openings.hpp"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <exception>
#include <mutex>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/errors.hpp"
#include "farheap/ptr.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::runtime {
namespace {

struct alignas(kCacheLineBytes) UnstoredCount {
  SpinLock lock;
  absl::flat_hash_map<detail::Opening, std::int64_t> by_opening;
};
using UnstoredCounts = std::array<UnstoredCount, 31>;

}  // namespace

std::int64_t unstored_claims(detail::Opening opening) {
  std::int64_t sum = 0;
  for (UnstoredCount& count : per_process<UnstoredCounts>()) {
    const std::lock_guard lock(count.lock);
    if (const auto found = count.by_opening.find(opening); found != count.by_opening.end())
      sum += found->second;
  }
  return sum;
}

}  // namespace farheap::runtime

namespace farheap::detail {

void count_unstored_claims(ObjectId id, Opening opening, int change) noexcept {
  auto& counts = per_process<runtime::UnstoredCounts>();
  runtime::UnstoredCount& count = counts[id.number % counts.size()];
  const std::lock_guard lock(count.lock);
  const auto found = count.by_opening.try_emplace(opening).first;
  if ((found->second += change) == 0) count.by_opening.erase(found);
}

Opening opening_of(std::uint64_t heap) noexcept try {
  return heap == 0 ? kNotOpen : unwrap(objects_of(heap)).heap().opening();
} catch (const std::exception&) {
  return kNotOpen;
}

void check_not_void(const Claim& claim) {
  const Opening current = opening_of(claim.id.heap);
  if (current == claim.opening || current == kNotOpen) return;
  // Pointers now lead to an older opening, which was fenced or inherited and never closed.
  if (current < claim.opening) throw UsageError("this owning pointer's heap has been closed");
  throw UsageError(
      "this owning pointer is from an earlier opening of its heap, or from the parent of a fork, "
      "and so owns nothing; if no stored value owns its object, adopt that with "
      "UniquePtr<T>(get())");
}

}  // namespace farheap::detail
