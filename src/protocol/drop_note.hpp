// How a server learns which of its drops an allowance allows for.
//
// A copy that it drops now lies elsewhere, so its room must not be sold. But an allowance may rest
// on a report from before the drop. So a server counts its drops among its fills, with no heap and
// a source that no server has. The leader lists the count that it went by among the tenants, and
// the server lowers the limits by the later drops. A node of 0.5 ignores both.
#pragma once

#include <string_view>

#include "protocol/server_control.hpp"

namespace farheap::protocol {

inline constexpr ServerId kDropNoteSource = UINT64_MAX - 24;
inline constexpr std::string_view kCountedDropsName = "\tdrops";

inline FillReport drop_note(std::uint64_t count) {
  return {0, 0, count, kDropNoteSource, FillState::kDone};
}

}  // namespace farheap::protocol
