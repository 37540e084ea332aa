// Every message on a link to a coordinator, and its encoding.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "protocol/client_control.hpp"
#include "protocol/restart.hpp"
#include "protocol/server_control.hpp"

namespace farheap::protocol {

/// What `decode_control` makes of a kind of message that a later release has added. Ignore it.
struct UnknownMessage {
  FARHEAP_MESSAGE(kUnknownKind)
};

using ControlMessage =
    std::variant<Join, Heartbeat, WantRecord, RecordUpdate, Allowance, WantDigest, Digest, OpenHeap,
                 Watch, ReportUnreachable, ReportFull, CloseHeap, HeapReply, OwnerPing,
                 OperatorCall, OperatorReply, Roll, ReportSlow, LoadReport, ReportBadPath, SetAside,
                 SavedNothing, Briefing, WaiveCheck, FindHeap, StillReading, NameHeap,
                 TrafficReport, HandingOver, UnknownMessage>;

/// Whether a server takes it only from the leader that it follows. A deposed leader's orders can
/// arrive late, and the new one would not know that it must repeat its own.
bool is_leaders_order(const ControlMessage& message);

/// Null unless it tells a server that it is not let in. With `kDenied` the server hangs up and
/// tries again. With `kFenced` another process has taken its place, and it ends.
const OperatorReply* refusal_of_server(const ControlMessage& message);

std::string encode_control(const ControlMessage& message);

/// Empty when the frame is malformed. It also reads what a coordinator of release 0.6 sends.
std::optional<ControlMessage> decode_control(std::string_view frame);

/// The same, for all that arrives on one link of a coordinator, from a peer of any release.
class ControlDecoder {
 public:
  std::optional<ControlMessage> decode(std::string_view frame);

 private:
  ServerId sender_ = 0;  // By the link's `Join`.
};

/// Give one to `Connection::translate_with` on every link to or from a coordinator.
class ControlTranslator {
 public:
  /// The frames that say the same to a peer of that release, as far as it can be said.
  std::vector<std::string> operator()(std::string frame, Release peer);

 private:
  ServerId sender_ = 0;  // By the link's `Join`.
};

}  // namespace farheap::protocol
