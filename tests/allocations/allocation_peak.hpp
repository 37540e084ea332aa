// Counts what the process has from `operator new`, which this test program replaces.
#pragma once

#include <cstddef>

#include "farheap/function_ref.hpp"

namespace farheap::testing {

/// The most that all threads together held during the call, beyond what they held before it.
/// It is zero under a sanitizer, which has its own allocator.
std::size_t peak_allocated_bytes(FunctionRef<void()> call);

}  // namespace farheap::testing
