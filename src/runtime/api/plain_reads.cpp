#include "farheap/detail/plain_reads.hpp"

#include "farheap/errors.hpp"
#include "runtime/groups/open_group.hpp"
#include "runtime/interface/dropped_writes.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::detail {

ReadPin read_plainly_slowly(const ObjectSpace& space, std::string_view key, Access access) {
  ReadPin copy;
  const auto read = [&](runtime::OpenGroup& group) {
    if (const auto bytes = group.read(unwrap(space), key))
      copy = unwrap(space).pin_copy(key, *bytes);
  };
  if (runtime::OpenGroup::try_read_through(unwrap(space), read)) return copy;
  return space.read(key, access);
}

void check_may_read_whole(const ObjectSpace& space) {
  if (runtime::OpenGroup::around_read_of(unwrap(space)) == nullptr)
    return runtime::DroppedWrites::await({.space = &unwrap(space)});
  throw UsageError(
      "the body of atomically() cannot count, query or iterate over a map, or call an agent, since "
      "that would be no part of the group; do so before it, and read the entries that matter again "
      "in the body");
}

}  // namespace farheap::detail
