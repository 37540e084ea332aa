// Finds the node of a B+tree that covers a place.
#pragma once

#include <optional>
#include <utility>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/tree/node.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {

[[noreturn]] inline void throw_for_broken_tree(const ObjectSpace& space) {
  // A removal detaches the tree, and may then erase its nodes one by one.
  if (unwrap(space).attachment() == nullptr) throw UsageError("this ordered map has been removed");
  throw DataLost("an ordered map's nodes contradict each other, so a part of it has been lost");
}

/// Goes from the root to the node at `level` that should cover the place, and calls `use(id)`. If
/// that finds the node gone or changed, it returns false, and the search starts again.
/// `look(id, visit)` shows `visit` a node's bytes, and returns whether it exists.
/// False if the tree has no such level.
template <class Look, class Use>
bool descend(const ObjectSpace& space, const detail::TreeShape& shape, TreePlace place,
             unsigned level, Look look, Use use) {
  // A split or a merge changes the parent too, so a sound tree leads elsewhere the next time.
  constexpr int kMostRepeats = 100;
  NodeId last_wrong = kRootNode;
  for (int repeats = 0; repeats < kMostRepeats;) {
    NodeId id = kRootNode;
    unsigned reached = 0;
    const auto step = [&](std::string_view bytes) {
      const Node node(bytes, shape);
      reached = node.level();
      if (reached <= level) return;
      id = node.child(node.child_index(place));
      --reached;
    };
    if (!look(kRootNode, step) || reached < level) return false;
    bool exists = true;
    while (exists && reached > level) exists = look(NodeId{id}, step);
    if (exists && use(id)) return true;
    repeats = std::exchange(last_wrong, id) == id ? repeats + 1 : 0;
    pause_point("tree.descending_again");
  }
  throw_for_broken_tree(space);
}

/// The node, if these bytes are of one that is at this level and covers the place.
inline std::optional<Node> node_covering(std::string_view bytes, const detail::TreeShape& shape,
                                         TreePlace place, unsigned level) {
  if (bytes.empty()) return std::nullopt;
  const Node node(bytes, shape);
  node.prefetch_keys();
  return node.level() == level && node.covers(place) ? std::optional(node) : std::nullopt;
}

/// A `look` that pins each node as any reader does.
inline auto look_in(const ObjectSpace& space) {
  return [&space](NodeId id, auto visit) {
    const ReadPin pin = space.read(bytes_of(id));
    if (pin) visit(pin.bytes());
    return static_cast<bool>(pin);
  };
}

}  // namespace farheap::containers
