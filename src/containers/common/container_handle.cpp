#include "farheap/detail/container_handle.hpp"

#include <fmt/core.h>

#include <functional>
#include <utility>

#include "farheap/errors.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::detail {

ContainerSpace::ContainerSpace(ObjectSpace space)
    : ObjectSpace(std::move(space)),
      is_root_(unwrap(*this).is_flushed()),
      is_temporary_(!is_root_),
      heap_name_hash_(std::hash<std::string_view>()(unwrap(*this).heap().name())),
      root_name_hash_(std::hash<std::string_view>()(unwrap(*this).name())) {}

// Handles may follow their heap when that is moved or replaced.
bool ContainerSpace::is_another_root(const ContainerSpace& other) const {
  if (!is_root_ || !other.is_root_) return false;
  if (heap_name_hash_ == other.heap_name_hash_) return root_name_hash_ != other.root_name_hash_;
  return !is_empty_handle() && unwrap(*this).is_open();
}

// A function has one expression under way at a time.
bool ContainerSpace::is_only_a_handle(const ContainerSpace& other) const {
  const auto ours = expression_.lock();
  const auto theirs = other.expression_.lock();
  return theirs && (!ours || std::string_view(ours->function_name()) != theirs->function_name());
}

// NOLINTNEXTLINE(*-noexcept-move-*,bugprone-exception-escape)
ContainerSpace& ContainerSpace::operator=(ContainerSpace&& other) {
  if (is_root_ && other.is_temporary_) {
    throw UsageError(
        "a temporary cannot take a root's place by assignment or swap, since no flush would save "
        "it. Clear the root, and copy the elements in");
  }
  if (is_another_root(other) && !is_only_a_handle(other) && !other.is_empty_handle()) {
    throw UsageError(fmt::format(
        "root \"{}\" cannot take another root's place by assignment or swap, since each keeps its "
        "name. Copy the elements, or to change only the handle, assign the result of root() or "
        "share()",
        unwrap(other).name()));
  }
  heap_name_hash_ = other.heap_name_hash_;
  root_name_hash_ = other.root_name_hash_;
  expression_.reset();
  is_root_ = other.is_root_;
  is_temporary_ = other.is_temporary_;
  ObjectSpace::operator=(std::move(other));
  return *this;
}

}  // namespace farheap::detail
