// Translates control messages to and from release 0.6, so that its pools upgrade node by node and
// its programs keep working. Nothing else knows how that release said things.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/control.hpp"

namespace farheap::protocol::compat {

bool is_from_0_6(std::string_view frame);

/// Empty when the frame is malformed. Fields that 0.6 lacks have their defaults. The `sender`
/// matters only in a heartbeat.
std::optional<ControlMessage> decode_from_0_6(std::string_view frame, ServerId sender);

/// Leaves out the fields that 0.6 lacks. A kind of message that it lacks gives no frame.
std::vector<std::string> encode_for_0_6(const ControlMessage& message, ServerId sender);

/// A server's disk holds its last allowance as 0.6 sent it.
std::string encode_stored_allowance(const Allowance& allowance);
std::optional<Allowance> decode_stored_allowance(std::string_view bytes);

}  // namespace farheap::protocol::compat
