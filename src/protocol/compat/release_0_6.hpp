// Translates control messages to and from release 0.6, so that its pools upgrade node by node and
// its programs keep working. Nothing else knows how that release said things.
//
// Earlier releases have the same frames, so this also tells their nodes apart from those of 0.6.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/control.hpp"

namespace farheap::protocol::compat {

bool is_from_0_6(std::string_view frame);

/// Of one link.
struct ReaderOf06 {
  /// Empty when the frame is malformed. Fields that 0.6 lacks have their defaults.
  std::optional<ControlMessage> read(std::string_view frame);

  bool is_at_server = false;
  bool has_heard_keys = false;
  ServerId sender = 0;  // By the link's `Join`.
};

/// Of one link.
struct WriterFor06 {
  /// Leaves out the fields that 0.6 lacks. A kind of message that it lacks gives no frame.
  std::vector<std::string> write(const ControlMessage& message);

  bool has_written = false;
  ServerId sender = 0;  // By the link's `Join`.
};

/// A server's disk holds its last allowance as 0.6 sent it.
std::string encode_stored_allowance(const Allowance& allowance);
std::optional<Allowance> decode_stored_allowance(std::string_view bytes);

}  // namespace farheap::protocol::compat
