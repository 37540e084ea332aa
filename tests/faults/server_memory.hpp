// Looks into a server that this process started, from outside, through /proc.
#pragma once

#include <gtest/gtest.h>
#include <sys/types.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/units.hpp"

namespace farheap::faults {

/// Whether its resident memory never passed its capacity by more than the margin. The usual
/// one covers code, libraries and small buffers.
::testing::AssertionResult stayed_within(pid_t server, std::uint64_t capacity_bytes,
                                         std::uint64_t margin_bytes = 48 * kMiB);

/// Every address at which its writable memory holds these bytes. Pause it first.
std::vector<std::uint64_t> find_in_memory(pid_t server, std::string_view bytes);
void overwrite_memory(pid_t server, std::uint64_t address, std::string_view bytes);

}  // namespace farheap::faults
