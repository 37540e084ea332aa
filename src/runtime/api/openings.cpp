// Ties a claim to the opening of its heap in which it was made.
#include <exception>

#include "farheap/detail/claims.hpp"
#include "farheap/errors.hpp"
#include "farheap/ptr.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::detail {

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
