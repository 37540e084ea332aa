#include "farheap/detail/container_handle.hpp"

#include <utility>

#include "farheap/errors.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::detail {

ContainerSpace::ContainerSpace(ObjectSpace space)
    : ObjectSpace(std::move(space)),
      is_root_(unwrap(*this).is_flushed()),
      is_temporary_(!is_root_) {}

// NOLINTNEXTLINE(*-noexcept-move-*,bugprone-exception-escape)
ContainerSpace& ContainerSpace::operator=(ContainerSpace&& other) {
  if (is_root_ && other.is_temporary_) {
    throw UsageError(
        "a temporary cannot take a root's place by assignment or swap, since no flush would save "
        "it. Clear the root, and copy the elements in");
  }
  is_root_ = other.is_root_;
  is_temporary_ = other.is_temporary_;
  ObjectSpace::operator=(std::move(other));
  return *this;
}

}  // namespace farheap::detail
