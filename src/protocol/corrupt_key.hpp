// How a server tells of a *stray*: an object whose key is corrupt. All that it knows of the true
// key is its cell: the top 24 bits of its hash, once the shard's range is stretched over all 64.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/data_messages.hpp"

namespace farheap::protocol {

/// With `kNotServed`, refuses a scan, a count or an agent call that only another copy can answer.
inline constexpr std::string_view kCorruptKeyReason = "a key in this copy of the shard is corrupt";

/// In a pulled page, this is added to the owner epoch of a stray.
constexpr std::uint64_t stray_mark(std::uint32_t cell) {
  return (std::uint64_t{1} << 63) | (std::uint64_t{cell} << 32);
}

/// Takes the mark off, if there is one, and returns its cell.
constexpr std::optional<std::uint32_t> take_stray_mark(Version& version) {
  const auto cell = static_cast<std::uint32_t>(version.owner_epoch >> 32) & 0xFFFFFF;
  if (version.owner_epoch >> 32 != stray_mark(cell) >> 32) return std::nullopt;
  version.owner_epoch -= stray_mark(cell);
  return cell;
}

}  // namespace farheap::protocol
