// What local owners still hold in one opening of a heap. Thread-safe.
#pragma once

#include <cstdint>

#include "farheap/detail/claims.hpp"

namespace farheap::runtime {

/// The sum of what `detail::count_unstored_claims` has been told.
std::int64_t unstored_claims(detail::Opening opening);

}  // namespace farheap::runtime
