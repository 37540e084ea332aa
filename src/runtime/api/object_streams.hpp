// Fetches ahead of a thread that uses far objects in the order in which they were made.
//
// Such objects have regularly spaced numbers. A thread is watched only for a while after a miss, so
// one that stays among resident objects pays a single test.
#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/heap/space.hpp"

namespace farheap::runtime {

/// Call it after an access to a heap's objects, while `watched_accesses` is not zero.
void follow_object_streams(Space& objects, std::uint64_t number, std::size_t value_bytes,
                           Access access);

}  // namespace farheap::runtime
