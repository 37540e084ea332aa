// Unpredictable values from the kernel, for identities and keys. State machines never call these:
// their drivers do, so that a simulation can supply seeded values instead.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace farheap {

/// At most 256 bytes.
void fill_random(std::span<std::byte> bytes);

/// Never zero.
std::uint64_t random_id();

}  // namespace farheap
