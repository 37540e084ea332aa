// Walks a list past its lost nodes. Beyond one, it looks for the next pushed node by its ID, and
// follows the links both ways from there. It only reads, so it works on a list that a crash has
// left and that cannot be rebuilt.
//
// It relies on two invariants. No saved link, in either direction, skips an element that has been
// in the list since the last flush. And outside the doubtful IDs, a pushed node that is not in the
// list is one whose push or erasure no flush has confirmed.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "containers/list/list_nodes.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::containers::list {

struct NodeReader {
  /// Nothing if the node is lost, and empty if it is absent.
  FunctionRef<std::optional<std::string>(Id)> read;
  /// What is known of the IDs, given the end node.
  FunctionRef<std::optional<PushedIds>(std::string_view end)> pushed_ids;
};

enum class WalkEnd : std::uint8_t { kWhole, kMetLoss, kMetErased };

/// Gives `visit` each node that it finds, once and in order.
WalkEnd walk_sound_nodes(NodeReader reader, FunctionRef<void(Id, std::string_view node)> visit);

}  // namespace farheap::containers::list
