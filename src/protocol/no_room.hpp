// How a server tells that waiting for its other buffers would not help an agent call.
#pragma once

#include <string_view>

namespace farheap::protocol {

/// With `kNoSpace`.
inline constexpr std::string_view kNoRoomForAgentReason =
    "what the server holds leaves no room for a plug-in to take this object";

}  // namespace farheap::protocol
