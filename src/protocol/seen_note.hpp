// How an owner lets a member overwrite a value that it has no room to keep.
//
// Such a member could not take the write back if it were set aside. So it first *holds* the write:
// it puts the key in its tail, and applies nothing. A member has *seen* a write that it holds or
// has applied. Once all have, any next owner levels that key, and no copy needs the old value.
//
// The note is a section with no records. It is sent whenever the stream to a member starts, or
// starts again, and the next section has the first write that is neither saved nor acknowledged.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/data_messages.hpp"

namespace farheap::protocol {

inline constexpr std::uint64_t kSeenNoteBit = std::uint64_t{1} << 63;

/// The `first_number` of a note: in this shard epoch, every member has seen all up to `number`.
constexpr std::uint64_t seen_note(std::uint64_t number) { return kSeenNoteBit | number; }

inline std::optional<std::uint64_t> seen_through(const WriteSection& section) {
  if (!section.records.empty() || (section.first_number & kSeenNoteBit) == 0) return std::nullopt;
  return section.first_number & ~kSeenNoteBit;
}

}  // namespace farheap::protocol
