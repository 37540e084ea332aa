// An owner's *lifeline* is a connection on which a server answers only the first greeting. So the
// owner's kernel closes it in good order when the process ends, whatever that was doing, while a
// firewall can only reset it. A session never hangs one up before it ends.
//
// A proxy's end would look the same. So the owner asks for an odd TCP segment size, which a proxy's
// onward connection does not have, and without which the close proves nothing.
#pragma once

#include <cstdint>

#include "protocol/data_messages.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::protocol {

/// No link has this size, and every link can carry it.
inline constexpr std::uint32_t kLifelineSegmentBytes = 877;

inline bool is_lifeline_segment(std::uint64_t bytes) {
  constexpr std::uint32_t kTimestampOptionBytes = 12;
  return bytes == kLifelineSegmentBytes || bytes == kLifelineSegmentBytes - kTimestampOptionBytes;
}

/// Answered by `Acknowledged`.
inline Hello lifeline_greeting(ServerId server, const HeapRecord& record) {
  return {.server = server, .heap = record.heap, .owner_token = record.owner_token};
}

}  // namespace farheap::protocol
