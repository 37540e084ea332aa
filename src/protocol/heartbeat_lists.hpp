// Each heartbeat repeats its lists of fills and copies, which may have thousands of entries.
//
// Fields may come in any order, so a server sends these two last. It then need not encode them
// again, nor a coordinator decode them again, for as long as they stay the same.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/server_control.hpp"

namespace farheap::protocol {

std::string encode_lists(const Heartbeat& beat);
/// An ordinary frame. The lists of `rest` must be empty.
std::string encode_with_lists(const Heartbeat& rest, std::string_view lists);

bool is_heartbeat(std::string_view frame);
/// What the server would have sent had it left out the earlier of two heartbeats in a row. Empty if
/// that one is malformed.
std::optional<std::string> merge_heartbeats(std::string_view earlier, std::string_view later);

/// The lists of the last heartbeat on one link.
class LastLists {
 public:
  /// Call it for each heartbeat that has been decoded whole.
  void remember(std::string_view frame);
  /// The heartbeat less its lists, if the frame is one that ends with the same ones.
  std::optional<Heartbeat> decode_rest(std::string_view frame) const;

 private:
  std::string lists_;  // Empty if they did not come last.
};

}  // namespace farheap::protocol
