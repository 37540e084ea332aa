// The program's own reads of what a group can write: objects, hash maps and ordered maps. In the
// body of a group of the same heap, each takes part in the group, or throws.
#pragma once

#include <atomic>
#include <string_view>

#include "farheap/detail/outside_group.hpp"
#include "farheap/object_space.hpp"

namespace farheap::detail {

inline bool may_be_in_group() { return any_group_has_run.load(std::memory_order_relaxed); }

ReadPin read_plainly_slowly(const ObjectSpace& space, std::string_view key, Access access);
inline ReadPin read_plainly(const ObjectSpace& space, std::string_view key,
                            Access access = Access::kNormal) {
  if (may_be_in_group()) [[unlikely]]
    return read_plainly_slowly(space, key, access);
  return space.read(key, access);
}

/// For a count or a loop, which a group cannot protect. Throws `UsageError` in such a body.
void check_may_read_whole(const ObjectSpace& space);

}  // namespace farheap::detail
