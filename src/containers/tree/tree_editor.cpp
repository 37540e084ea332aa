#include "containers/tree/tree_editor.hpp"

#include "base/pause_point.hpp"
#include "containers/tree/descent.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/groups/open_group.hpp"

namespace farheap::containers {
namespace {

using Growth = NodeDraft::Growth;

// A leaf with no entry, or an inner node with one child.
bool is_useless(const Node& node) { return node.count() == (node.level() == 0 ? 0 : 1); }

std::size_t neighbour_of(std::size_t index) { return index == 0 ? 1 : index - 1; }

auto entry_at(NodeDraft& draft, std::size_t index) {
  return draft.entries.begin() + static_cast<std::ptrdiff_t>(index);
}

}  // namespace

std::optional<TreeEditor::Held> TreeEditor::hold(TreePlace place, unsigned level) {
  std::optional<Held> held;
  bool is_orphan = false;
  const auto look = [&](NodeId id, auto visit) {
    is_orphan = false;
    if (group_.peek_bytes(space_, bytes_of(id), visit)) return true;
    if (id != kRootNode) return false;
    // That the tree is empty is an answer too, and must stay true.
    const auto root = group_.read_bytes(space_, bytes_of(id));
    if (root) visit(*root);
    return root.has_value();
  };
  const auto use = [&](NodeId id) {
    const auto bytes = group_.read_bytes(space_, bytes_of(id));
    if (const auto node = node_covering(bytes.value_or(""), shape_, place, level))
      held = {id, *node, is_orphan};
    return held.has_value();
  };
  const auto search_outside = [&](auto search) {
    is_orphan = true;
    unwrap(group_).step_out(search);
  };
  level == 0 ? finder_.find(place, look, use, search_outside)
             : descend(space_, shape_, place, level, look, use);
  return held;
}

std::optional<TreeEditor::Held> TreeEditor::hold_copy(TreePlace place, unsigned level) {
  const std::optional<Held> held = hold(place, level);
  if (!held) return std::nullopt;
  return Held{held->id, Node(keep(held->node.bytes()), shape_), held->is_orphan};
}

TreeEditor::Held TreeEditor::hold_parent(NodeId child, TreePlace place, unsigned level) {
  pause_point("tree.finding_parent");
  const std::optional<Held> parent = hold_copy(place, level + 1);
  if (!parent || parent->node.child(parent->node.child_index(place)) != child) {
    throw_for_broken_tree(space_);
  }
  return *parent;
}

std::string_view TreeEditor::read_node(NodeId id) {
  const auto bytes = group_.read_bytes(space_, bytes_of(id));
  if (!bytes) throw_for_broken_tree(space_);
  return *bytes;
}

std::optional<std::string_view> TreeEditor::get(std::string_view key) {
  const std::optional<NodeEntry> entry = find(key);
  return entry ? std::optional(entry->value) : std::nullopt;
}

std::optional<NodeEntry> TreeEditor::find(std::string_view key) {
  const std::optional<Held> leaf = hold(TreePlace::at(key), 0);
  if (!leaf) return std::nullopt;
  const Node::Slot slot = leaf->node.find(key);
  if (!slot.value) return std::nullopt;
  return NodeEntry{leaf->node.key(slot.index), *slot.value};
}

bool TreeEditor::put(NodeEntry entry) {
  const std::optional<Held> leaf = hold(TreePlace::at(entry.key), 0);
  if (!leaf) {
    store(kRootNode, {.entries = {entry}}, Growth::kAnywhere);
    return false;
  }
  const Node::Slot slot = leaf->node.find(entry.key);
  const std::size_t bytes_before = leaf->node.entry_bytes();
  const bool shrinks = slot.value && entry.value.size() < slot.value->size();
  if (leaf->node.has_room_for(slot, entry)) {
    const std::span<char> page = *group_.change_bytes(space_, bytes_of(leaf->id));
    const std::string_view bytes(page.data(), page.size());
    Node(bytes, shape_).put(page, slot, entry);
    if (shrinks && has_become_small(Node(bytes, shape_), bytes_before)) {
      merge_if_small(TreePlace::at(entry.key), 0);
    }
    return slot.value.has_value();
  }
  NodeDraft draft = NodeDraft::of(Node(keep(leaf->node.bytes()), shape_));
  Growth growth = Growth::kAnywhere;
  if (slot.value) {
    entry_at(draft, slot.index)->value = entry.value;
  } else {
    if (!draft.low && slot.index == 0) growth = Growth::kAtFront;
    if (!draft.high && slot.index == draft.entries.size()) growth = Growth::kAtBack;
    draft.entries.insert(entry_at(draft, slot.index), entry);
  }
  leaf->is_orphan ? store_orphan(leaf->id, draft) : store(leaf->id, draft, growth);
  if (shrinks) merge_if_small(TreePlace::at(entry.key), 0);
  return slot.value.has_value();
}

bool TreeEditor::erase(std::string_view key) {
  const std::optional<Held> leaf = hold(TreePlace::at(key), 0);
  const Node::Slot slot = leaf ? leaf->node.find(key) : Node::Slot{};
  if (!slot.value) return false;
  const std::size_t bytes_before = leaf->node.entry_bytes();
  const std::span<char> page = *group_.change_bytes(space_, bytes_of(leaf->id));
  const std::string_view bytes(page.data(), page.size());
  Node(bytes, shape_).erase(page, slot.index);
  if (has_become_small(Node(bytes, shape_), bytes_before)) merge_if_small(TreePlace::at(key), 0);
  return true;
}

NodeEntry TreeEditor::add_node(const NodeDraft& draft) {
  const NodeId id =
      runtime::first_sound_id(unwrap(space_), [&] { return unwrap(group_).new_id(); });
  unwrap(group_).create(unwrap(space_), bytes_of(id), draft.encode(shape_), /*unpaid=*/is_merging_);
  return {draft.low.value_or(draft.entries.front().key), keep(bytes_of(id))};
}

void TreeEditor::write(NodeId id, std::string_view bytes) {
  unwrap(group_).put(unwrap(space_), bytes_of(id), bytes, /*unpaid=*/is_merging_);
}

// The root keeps its ID, so when it splits, all of its entries move down.
void TreeEditor::store(NodeId id, const NodeDraft& draft, Growth growth) {
  const std::vector<NodeDraft> nodes = draft.split(shape_, growth);
  if (id == kRootNode && nodes.size() > 1) {
    NodeDraft root{.level = draft.level + 1};
    for (const NodeDraft& node : nodes) root.entries.push_back(add_node(node));
    return store(kRootNode, root, growth);
  }
  write(id, nodes.front().encode(shape_));
  if (nodes.size() == 1) return;
  const TreePlace place = TreePlace::at(*nodes[1].low);
  const Held parent = hold_parent(id, place, draft.level);
  const std::size_t index = parent.node.child_index(place);
  NodeDraft above = NodeDraft::of(parent.node);
  for (std::size_t i = 1; i < nodes.size(); ++i) {
    above.entries.insert(entry_at(above, index + i), add_node(nodes[i]));
  }
  store(parent.id, above, growth);
}

// Its parent may return, and must then still name every child.
void TreeEditor::store_orphan(NodeId id, const NodeDraft& draft) {
  if (draft.entry_bytes(shape_) > NodeDraft::kMostEntryBytes) {
    throw DataLost("an ordered map's leaf is full, and cannot split since a node above it is lost");
  }
  write(id, draft.encode(shape_));
}

bool TreeEditor::has_become_small(const Node& node, std::size_t entry_bytes_before) {
  if (!node.low() && !node.high()) return false;
  const auto fell_below = [&](std::size_t divisor) {
    const std::size_t line = node.usual_entry_bytes() / divisor;
    return node.entry_bytes() < line && entry_bytes_before >= line;
  };
  return is_useless(node) || fell_below(4) || fell_below(8);
}

// A parent that is left with one child must go too.
bool TreeEditor::merge_needs_lost_node(NodeId leaf, TreePlace place) {
  if (!unwrap(space_).heap().lost_shards().any()) return false;
  NodeId id = leaf;
  for (unsigned level = 0;; ++level) {
    const Held parent = hold_parent(id, place, level);
    if (parent.node.count() < 2) throw_for_broken_tree(space_);
    const std::string_view other = parent.node.value(neighbour_of(parent.node.child_index(place)));
    if (runtime::is_in_lost_shard(unwrap(space_), other) && !space_.is_local(other)) return true;
    if (parent.id == kRootNode || parent.node.count() > 2) return false;
    id = parent.id;
  }
}

// Only a useless node is worth a miss, a merge that must be split again, or one that leaves the
// parent useless.
void TreeEditor::merge_if_small(TreePlace place, unsigned level) {
  const std::optional<Held> small = hold_copy(place, level);
  if (!small || small->id == kRootNode || small->is_orphan) return;
  const std::size_t usual_bytes = small->node.usual_entry_bytes();
  const bool must_go = is_useless(small->node);
  if (!must_go && small->node.entry_bytes() >= usual_bytes / 4) return;
  if (must_go && level == 0 && merge_needs_lost_node(small->id, place)) return;
  const Held parent = hold_parent(small->id, place, level);
  if (parent.node.count() < 2) throw_for_broken_tree(space_);
  if (!must_go && parent.id != kRootNode && parent.node.count() == 2) return;
  const std::size_t index = parent.node.child_index(place);
  const std::size_t other_index = neighbour_of(index);
  const NodeId other_id = parent.node.child(other_index);
  if (!must_go && !space_.is_local(bytes_of(other_id))) return;
  const Node other(keep(read_node(other_id)), shape_);
  if (!must_go && small->node.entry_bytes() + other.entry_bytes() > usual_bytes * 3 / 4) return;

  const std::size_t right_index = std::max(index, other_index);
  NodeDraft joined = NodeDraft::of(index == 0 ? small->node : other);
  const NodeDraft right = NodeDraft::of(index == 0 ? other : small->node);
  joined.entries.insert(joined.entries.end(), right.entries.begin(), right.entries.end());
  joined.high = right.high;
  NodeDraft above = NodeDraft::of(parent.node);
  is_merging_ = true;
  NodeId kept = small->id;
  NodeId erased = other_id;
  if (other.bytes().size() > small->node.bytes().size()) std::swap(kept, erased);  // So none grows.
  // A node may still be resident after its shard is lost, and must not take the other's entries.
  if (runtime::is_in_lost_shard(unwrap(space_), bytes_of(kept))) std::swap(kept, erased);
  above.entries.erase(entry_at(above, right_index));
  entry_at(above, right_index - 1)->value = keep(bytes_of(kept));
  group_.erase_bytes(space_, bytes_of(erased));
  store(parent.id, above, Growth::kAnywhere);
  store(kept, joined, Growth::kAnywhere);
  parent.id == kRootNode ? shorten() : merge_if_small(place, level + 1);
}

// A root with one child takes its place.
void TreeEditor::shorten() {
  const Node root(read_node(kRootNode), shape_);
  if (root.level() == 0 || root.count() > 1) return;
  const NodeId child = root.child(0);
  write(kRootNode, keep(read_node(child)));
  group_.erase_bytes(space_, bytes_of(child));
}

}  // namespace farheap::containers
