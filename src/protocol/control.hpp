// Every message on a link to a coordinator, and its encoding.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "protocol/client_control.hpp"
#include "protocol/restart.hpp"
#include "protocol/server_control.hpp"

namespace farheap::protocol {

/// The position in this list is the tag on the wire, so new messages go last.
using ControlMessage =
    std::variant<Join, Heartbeat, WantRecord, RecordUpdate, Allowance, WantDigest, Digest, OpenHeap,
                 Watch, ReportUnreachable, ReportFull, CloseHeap, HeapReply, OwnerPing,
                 OperatorCall, OperatorReply, Roll, Retired, ReportSlow, LoadReport, ReportBadPath,
                 SetAside, SavedNothing, Briefing, WaiveCheck, FindHeap, StillReading, NameHeap,
                 TrafficReport, HandingOver>;

/// Whether a server takes it only from the leader that it follows. A deposed leader's orders can
/// arrive late, and the new one would not know that it must repeat its own.
bool is_leaders_order(const ControlMessage& message);

/// Null unless it tells a server that it is not let in. With `kDenied` the server hangs up and
/// tries again. With `kFenced` another process has taken its place, and it ends.
const OperatorReply* refusal_of_server(const ControlMessage& message);

std::string encode_control(const ControlMessage& message);

/// Empty when the frame is malformed.
std::optional<ControlMessage> decode_control(std::string_view frame);

}  // namespace farheap::protocol
