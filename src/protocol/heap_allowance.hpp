// An allowance limits one heap by listing it among the tenants, under a name that no tenant can
// have. A server of 0.4 finds no such tenant, and so ignores that limit.
#pragma once

#include <fmt/core.h>

#include <charconv>
#include <string>
#include <string_view>

#include "protocol/object.hpp"

namespace farheap::protocol {

inline std::string allowance_name(HeapId heap) { return fmt::format("\t{:x}", heap); }

/// Listed in the same way, with an owner epoch for a limit, it says that this owner's process has
/// ended. Its credit lapses once it has no connection.
inline std::string ended_owner_name(HeapId heap) { return fmt::format("\n{:x}", heap); }

/// Zero for any other name.
inline HeapId heap_of_ended_owner(std::string_view name) {
  HeapId heap = 0;
  if (name.starts_with('\n')) std::from_chars(name.data() + 1, name.data() + name.size(), heap, 16);
  return heap;
}

}  // namespace farheap::protocol
