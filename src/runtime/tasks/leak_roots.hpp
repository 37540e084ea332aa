// Shows LeakSanitizer the locals of tasks that are suspended when the process exits.
//
// It looks only at the stacks of threads, and would report what such a task owns as leaked.
// These do nothing unless the program has AddressSanitizer.
#pragma once

#include <cstddef>

namespace farheap::runtime {

/// Names the part of a fiber's stack to show. The caller must be running on that fiber.
void add_leak_roots(const char* stack, std::size_t bytes);
void remove_leak_roots(const char* stack);

}  // namespace farheap::runtime
