// Every message on a link to a coordinator, and its encoding.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "protocol/client_control.hpp"
#include "protocol/published_heap.hpp"
#include "protocol/restart.hpp"
#include "protocol/server_control.hpp"

namespace farheap::protocol {

/// What `decode_control` makes of a kind of message that a later release has added. Ignore it.
struct UnknownMessage {
  FARHEAP_MESSAGE(kUnknownKind)
};

// Kind 45 is not to be used again.
using ControlMessage =
    std::variant<Join, Heartbeat, WantRecord, RecordUpdate, Allowance, WantDigest, Digest, OpenHeap,
                 Watch, ReportUnreachable, ReportFull, CloseHeap, HeapReply, OwnerPing,
                 OperatorCall, OperatorReply, Roll, ReportSlow, LoadReport, ReportBadPath, SetAside,
                 SavedNothing, Briefing, WaiveCheck, FindHeap, StillReading, NameHeap,
                 TrafficReport, HandingOver, RefuseServer, RequestHandover, HandoverNotice,
                 RecallCredit, OwnerHeartbeat, Farewell, KeyUpdate, Nudge, DiskProbe,
                 DiskProbeAnswer, PublishHeap, OpenPublished, RenewLease, UnknownMessage>;

/// Whether a server takes it only from the leader that it follows. A deposed leader's orders can
/// arrive late, and the new one would not know that it must repeat its own.
bool is_leaders_order(const ControlMessage& message);

/// Whether a read-only key may send it.
bool is_readers_request(const ControlMessage& message);

std::string encode_control(const ControlMessage& message);

/// Empty when the frame is malformed.
std::optional<ControlMessage> decode_control(std::string_view frame);

}  // namespace farheap::protocol
