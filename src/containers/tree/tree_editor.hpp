// Changes to a B+tree that go through an atomic group, which are all those of several nodes.
//
// The group holds the nodes that change, and only peeks at those above them.
#pragma once

#include <forward_list>
#include <optional>
#include <span>
#include <string>

#include "containers/tree/leaf_finder.hpp"
#include "containers/tree/node.hpp"
#include "farheap/group.hpp"

namespace farheap::containers {

class TreeEditor {
 public:
  TreeEditor(Group& group, const ObjectSpace& space, const detail::TreeShape& shape,
             LeafFinder& finder)
      : group_(group), space_(space), shape_(shape), finder_(finder) {}

  /// The bytes last until the group's next call.
  std::optional<std::string_view> get(std::string_view key);
  std::optional<NodeEntry> find(std::string_view key);
  /// These return whether the key was present. The bytes must not be the tree's own.
  bool put(NodeEntry entry);
  bool erase(std::string_view key);
  /// Joins the node that covers the place to a neighbour, if it has become small. That spends no
  /// credit, so that a full pool can be emptied.
  void merge_if_small(TreePlace place, unsigned level);

  /// Whether a change that left this node has made it worth a `merge_if_small`.
  static bool has_become_small(const Node& node, std::size_t entry_bytes_before);

 private:
  struct Held {
    NodeId id;
    Node node;
    /// A leaf below a lost node, which can neither split nor merge.
    bool is_orphan = false;
  };

  /// The node's bytes last until the group's next call.
  std::optional<Held> hold(TreePlace place, unsigned level);
  /// The same, but they last as long as the editor.
  std::optional<Held> hold_copy(TreePlace place, unsigned level);
  /// A copy of the node above `child`, which covers the place at that level.
  Held hold_parent(NodeId child, TreePlace place, unsigned level);
  /// A node that the tree must have. The bytes last until the group's next call.
  std::string_view read_node(NodeId id);
  std::string_view keep(std::string_view bytes) { return kept_.emplace_front(bytes); }
  /// Writes the node, in several if it is too large, and tells its parent of those.
  void store(NodeId id, const NodeDraft& draft, NodeDraft::Growth growth);
  void store_orphan(NodeId id, const NodeDraft& draft);
  /// Whether to be rid of this useless leaf would take a node that is lost.
  bool merge_needs_lost_node(NodeId leaf, TreePlace place);
  NodeEntry add_node(const NodeDraft& draft);
  void write(NodeId id, std::string_view bytes);
  void shorten();

  Group& group_;
  const ObjectSpace& space_;
  const detail::TreeShape& shape_;
  LeafFinder& finder_;
  std::forward_list<std::string> kept_;
  bool is_merging_ = false;
};

}  // namespace farheap::containers
