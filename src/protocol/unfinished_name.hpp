// The name of a heap that an import or a clone is still filling, or of a reader's scratch heap. No
// program could have chosen it, since no other name has a control character.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace farheap::protocol {

inline constexpr std::string_view kUnfinishedPrefix = "importing\t";

/// The leader's reason to put off naming such a heap, and the only one that outlasts a timeout.
inline constexpr std::string_view kUnderRepair = "the new heap is under repair";

/// Each is different, so that nobody finds what another has left.
inline std::string unfinished_name(std::uint64_t random) {
  return fmt::format("{}{:016x}", kUnfinishedPrefix, random);
}

constexpr bool is_unfinished_name(std::string_view name) {
  return name.size() == kUnfinishedPrefix.size() + 16 && name.starts_with(kUnfinishedPrefix);
}

}  // namespace farheap::protocol
