// A change within one leaf is an ordinary write. One of several nodes is an atomic group, which
// carries the whole of each node. So whichever writes a crash keeps, the nodes make one tree, and
// it has every key that has been there since the last flush.
//
// A tree with no root is empty, whatever else a crash has left of it. So a clear has the root's
// erasure saved first, and drops the container while it still holds the root.
//
// The number of entries is a checkpoint, and is counted again after a crash.
#include "farheap/detail/tree.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "containers/common/checkpoint.hpp"
#include "containers/common/deadlines.hpp"
#include "containers/common/rebuild.hpp"
#include "containers/tree/descent.hpp"
#include "containers/tree/entry_count.hpp"
#include "containers/tree/kept_keys.hpp"
#include "containers/tree/leaf_walk.hpp"
#include "containers/tree/program_cursor.hpp"
#include "containers/tree/tree_editor.hpp"
#include "farheap/detail/plain_reads.hpp"
#include "farheap/detail/shared_state.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/groups/open_group.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {
namespace {

using detail::TreeEdit;
using detail::TreeShape;

struct TreeSummary {
  std::int64_t size = 0;
  /// A checkpoint of zeros is none.
  std::uint64_t one = 1;
};

void check_entry(NodeEntry entry) {
  runtime::check_sizes(entry.key, 0);
  if (entry.value.size() <= kMaxOrderedValueBytes) return;
  throw InvalidArgument(fmt::format(
      "a value of {} bytes is over an ordered map's limit of {}; store a Ptr to it instead",
      entry.value.size(), kMaxOrderedValueBytes));
}

bool lacks_root(const ObjectSpace& space) try {
  return !space.read(bytes_of(kRootNode));
} catch (const DataLost&) {
  return false;
}

bool may_have_nodes(const ObjectSpace& space) try {
  for (ObjectScan scan = space.scan(/*keys_only=*/true); scan.next();) {
    if (!Checkpoint::owns(scan.key())) return true;
  }
  return false;
} catch (const DataLost&) {
  return true;
}

class OpenTree final : public detail::Tree, public detail::SharedState {
 public:
  OpenTree(const ObjectSpace& space, const TreeShape& shape)
      : SharedState(space),
        shape_(shape),
        checkpoint_(unwrap(space).unowned_handle(), sizeof(TreeSummary)),
        size_(unwrap(space).drop_gate()),
        recount_(unwrap(space).unowned_handle(), checkpoint_, [this] { recount(); }),
        was_rootless_(lacks_root(space)) {
    // The rest of a clear that a crash cut short.
    if (was_rootless_ && !unwrap(space).is_wholly_resident() &&
        !unwrap(space).heap().is_published() && may_have_nodes(space)) {
      unwrap(space).drop();
    }
  }

  void recover() {
    checkpoint_.recover([&](Checkpoint::State state, std::string_view summary) {
      if (was_rootless_) return;
      if (state == Checkpoint::State::kExact) size_.add(Stored<TreeSummary>::load(summary).size);
      if (state == Checkpoint::State::kStale) recount_.run();
    });
  }
  void before_flush() override {
    unwrap(space()).let_attachment_rest();
    checkpoint_.save([&] { return std::string(bytes_of(TreeSummary{size_.get()})); });
  }

  std::uint64_t size() const override {
    require_open();
    detail::check_may_read_whole(space());
    if (!recount_.is_complete()) {
      throw DataLost("an ordered map cannot be counted, since a part is lost");
    }
    std::int64_t size = 0;
    unwrap(space()).read_between_changes([&] { size = size_.get(); });
    return static_cast<std::uint64_t>(std::max<std::int64_t>(size, 0));
  }

  bool get(std::string_view key, Access access, Take take) const override {
    require_open();
    bool present = false;
    const auto read = [&](runtime::OpenGroup& open) {
      Group group(open);
      present = get(group, key, take);
    };
    if (runtime::OpenGroup::try_read_through(unwrap(space()), read)) return present;
    find_leaf(TreePlace::at(key), [&](NodeId id) {
      const ReadPin pin = space().read(bytes_of(id), access);
      const auto leaf = node_covering(pin.bytes(), shape_, TreePlace::at(key), 0);
      if (!leaf) return false;
      const auto value = leaf->find(key).value;
      if (value) take(*value);
      present = value.has_value();
      return true;
    });
    return present;
  }

  bool edit(std::string_view key, Decide decide) override {
    return edit(key, decide, /*decides_once=*/false);
  }
  void update(std::string_view key, Decide decide) override {
    edit(key, decide, /*decides_once=*/true);
  }
  bool edit(std::string_view key, Decide decide, bool decides_once) {
    recount_.give_way();
    while (true) {
      Outcome outcome;
      bool is_anothers = false;
      bool keeps_key = false;
      const runtime::CallCleanup let_go([&] {
        if (keeps_key) kept_keys_.remove(hash_of(key));
      });
      const bool has_leaf = change_leaf(TreePlace::at(key), [&](PinnedLeaf& leaf) {
        is_anothers = kept_keys_.any() && kept_keys_.contains(hash_of(key));
        const auto call_back = [&](std::optional<std::string_view> old) {
          const detail::DuringCallback during(leaf.pin);
          return decide(old);
        };
        if (!is_anothers)
          outcome = edit_in_place(leaf, key, decides_once ? Decide(call_back) : decide);
        keeps_key = decides_once && outcome.still_to_put;
        if (keeps_key) kept_keys_.add(hash_of(key));
      });
      if (!has_leaf && decides_once) {
        const WritePin root = space().write(bytes_of(kRootNode));
        if (root.exists()) continue;
        is_anothers = kept_keys_.contains(hash_of(key));
        keeps_key = !is_anothers;
        if (keeps_key) kept_keys_.add(hash_of(key));
      }
      if (is_anothers) {
        wait_for_key(hash_of(key));
        continue;
      }
      if (!has_leaf) {
        const TreeEdit first = decide(std::nullopt);
        if (first.kind == TreeEdit::Kind::kPut) outcome.still_to_put = first.value;
      }
      if (outcome.has_become_small) merge_if_small(TreePlace::at(key), outcome.has_become_empty);
      if (!outcome.still_to_put ||
          put_if_unchanged({key, *outcome.still_to_put}, outcome, keeps_key)) {
        return outcome.was_present;
      }
    }
  }

  bool get(Group& group, std::string_view key, Take take) const override {
    require_open();
    const auto value = TreeEditor(group, space(), shape_, finder_).get(key);
    if (value) take(*value);
    return value.has_value();
  }

  bool edit(Group& group, std::string_view key, TreeEdit edit) override {
    require_open();
    const std::uint64_t hash = hash_of(key);
    if (kept_keys_.contains(hash)) unwrap(group).step_out([&] { wait_for_key(hash); });
    unwrap(group).commit_only_if([this, hash] { return !kept_keys_.contains(hash); });
    return edit_own_key(group, key, edit);
  }
  bool edit_own_key(Group& group, std::string_view key, TreeEdit edit) {
    const bool puts = edit.kind == TreeEdit::Kind::kPut;
    if (puts) check_entry({key, edit.value});
    if (recount_.is_running()) unwrap(group).step_out([this] { recount_.give_way(); });
    try {
      note_changes_if_committed(group);
      TreeEditor editor(group, space(), shape_, finder_);
      const bool was_present = puts ? editor.put({key, edit.value}) : editor.erase(key);
      if (puts != was_present) count_if_committed(group, puts ? 1 : -1);
      return was_present;
    } catch (...) {
      unwrap(group).fail(std::current_exception());  // A split may be half done.
      throw;
    }
  }

  void clear() override {
    require_open();
    bool is_done = false;
    while (!is_done && !try_drop()) {
      // The root was a leaf, unless it has split since.
      const bool has_leaf = change_leaf({TreePlace::Kind::kFirst, {}}, [&](PinnedLeaf& leaf) {
        is_done = !leaf.node.high();
        if (is_done) empty(leaf);
      });
      is_done = is_done || !has_leaf;
    }
  }

  std::unique_ptr<detail::TreeCursor> scan(detail::TreeRange range) const override {
    require_open();
    std::optional<ProgramCursor::Entry> found;
    const auto look_up = [&](runtime::OpenGroup& open) {
      Group group(open);
      const auto entry = TreeEditor(group, space(), shape_, finder_).find(range.low.value().key);
      if (entry) found.emplace(entry->key, entry->value);
    };
    if (range.is_lookup && range.low &&
        runtime::OpenGroup::try_read_through(unwrap(space()), look_up)) {
      if (!found) return std::make_unique<ProgramCursor>(space(), std::nullopt, nullptr);
      range.low->inclusive = false;
    }
    return std::make_unique<ProgramCursor>(
        space(), std::move(found),
        std::make_unique<LeafWalk>(space(), shape_, finder_, versions_, std::move(range)));
  }

  // A level at a time, so that remote inner nodes share packets too.
  void prefetch(std::span<const std::string_view> keys, Access access) const override try {
    require_open();
    std::vector<NodeId> ids(keys.size(), kRootNode);
    std::vector<std::string_view> children;
    for (unsigned level = 2; level > 1;) {
      level = 0;
      children.clear();
      for (std::size_t i = 0; i < keys.size(); ++i) {
        look_in(space())(ids[i], [&](std::string_view bytes) {
          const Node node(bytes, shape_);
          if (node.level() == 0) return;
          level = std::max(level, node.level());
          ids[i] = node.child(node.child_index(TreePlace::at(keys[i])));
          children.push_back(bytes_of(ids[i]));
        });
      }
      space().prefetch(children, level == 1 ? access : Access::kNormal);
    }
  } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
    // The reads that follow find what is sound.
  }

  bool is_local(std::string_view key) const override {
    bool local = true;
    with_leaf_id(key, [&](NodeId id) { local = space().is_local(bytes_of(id)); });
    return local;
  }
  void evict(std::string_view key) const override {
    bool has_leaf = false;
    with_leaf_id(key, [&](NodeId id) {
      has_leaf = true;
      space().evict(bytes_of(id));
    });
    if (!has_leaf) space().evict(bytes_of(kRootNode));  // A `clear` may have yet to be saved.
  }

 private:
  struct Outcome {
    bool was_present = false;
    bool has_become_small = false;
    bool has_become_empty = false;
    /// A value that the leaf has no room for, and the one that it is to replace.
    std::optional<std::string_view> still_to_put;
    std::string old_value;
  };

  struct PinnedLeaf {
    WritePin& pin;
    const Node& node;
    /// The container's `DropGate::stamp`.
    std::uint64_t stamp;
    /// A change of the number of entries starts this first. It outlasts the pin.
    std::optional<Checkpoint::Change>& count_change;
  };

  template <class Use>
  bool find_leaf(TreePlace place, Use use) const {
    require_open();
    return finder_.find(place, look_in(space()), use);
  }

  // It must not fetch the leaf, so a second search checks that the key has not moved meanwhile.
  void with_leaf_id(std::string_view key, FunctionRef<void(NodeId)> use) const {
    find_leaf(TreePlace::at(key), [&](NodeId id) {
      use(id);
      NodeId now = id;
      find_leaf(TreePlace::at(key), [&](NodeId again) { return now = again, true; });
      return now == id;
    });
  }

  // False if the tree has no leaf.
  template <class Change>
  bool change_leaf(TreePlace place, Change change) {
    const runtime::DropGate& drops = unwrap(space()).drop_gate();
    return find_leaf(place, [&](NodeId id) {
      std::optional<Checkpoint::Change> count_change;
      const std::uint64_t stamp = drops.stamp();
      WritePin pin = space().write(bytes_of(id));
      const auto node = node_covering(pin.view(), shape_, place, 0);
      if (!node || !drops.is_undropped_since(stamp)) return false;
      PinnedLeaf leaf{pin, *node, stamp, count_change};
      change(leaf);
      versions_.note_change(id);
      pause_point("tree.leaf_changed");
      return true;
    });
  }

  Outcome edit_in_place(PinnedLeaf& leaf, std::string_view key, Decide decide) {
    const Node& node = leaf.node;
    const Node::Slot slot = node.find(key);
    const TreeEdit edit = decide(slot.value);
    Outcome outcome{.was_present = slot.value.has_value()};
    if (edit.kind == TreeEdit::Kind::kErase && slot.value) {
      leaf.count_change.emplace(checkpoint_);
      const std::size_t bytes_before = node.entry_bytes();
      node.erase(leaf.pin.bytes(), slot.index);
      size_.add(-1, leaf.stamp);
      const Node rest(leaf.pin.view(), shape_);
      outcome.has_become_small = TreeEditor::has_become_small(rest, bytes_before);
      outcome.has_become_empty = rest.count() == 0;
    } else if (edit.kind == TreeEdit::Kind::kPut) {
      const NodeEntry entry{key, edit.value};
      check_entry(entry);
      if (!node.has_room_for(slot, entry)) {
        outcome.still_to_put = edit.value;
        outcome.old_value = slot.value.value_or("");
      } else if (slot.value) {
        const std::size_t bytes_before = node.entry_bytes();
        const bool shrinks = entry.value.size() < slot.value->size();
        node.put(leaf.pin.bytes(), slot, entry);
        outcome.has_become_small =
            shrinks && TreeEditor::has_become_small(Node(leaf.pin.view(), shape_), bytes_before);
      } else {
        leaf.count_change.emplace(checkpoint_);
        node.put(leaf.pin.bytes(), slot, entry);
        size_.add(1, leaf.stamp);
      }
    }
    return outcome;
  }

  bool put_if_unchanged(NodeEntry entry, const Outcome& found, bool keeps_key) {
    pause_point("tree.must_split");
    return in_group([&](Group& group) {
      const auto value = TreeEditor(group, space(), shape_, finder_).get(entry.key);
      if (value.has_value() != found.was_present || value.value_or("") != found.old_value)
        return false;
      const TreeEdit put{TreeEdit::Kind::kPut, entry.value};
      keeps_key ? edit_own_key(group, entry.key, put) : edit(group, entry.key, put);
      return true;
    });
  }

  std::uint64_t hash_of(std::string_view key) const { return unwrap(space()).hash(key); }
  void wait_for_key(std::uint64_t hash) const {
    pause_point("tree.key_is_kept");
    wait_with_deadline(space(), [&] { return !kept_keys_.contains(hash); });
  }

  // The change that led here has been made, so its caller is told of no failure.
  void merge_if_small(TreePlace place, bool may_wait) {
    try {
      const runtime::ErrorsUnheard by_the_caller;
      in_group([&](Group& group) {
        if (!may_wait && !unwrap(group).try_admit()) return;
        note_changes_if_committed(group);
        TreeEditor(group, space(), shape_, finder_).merge_if_small(place, 0);
      });
    } catch (...) {  // NOLINT(bugprone-empty-catch): a key's `operator<` may throw anything.
      // A small leaf only wastes space.
    }
  }

  // False if the root is a leaf, which is cheaper to empty.
  bool try_drop() {
    runtime::Space& nodes = unwrap(space());
    WritePin root = space().write(bytes_of(kRootNode));
    if (!root.exists()) return true;
    if (Node(root.view(), shape_).level() == 0) return false;
    // After a crash, release 0.3 would count the leaves that the drop has not reached.
    if (nodes.is_flushed()) nodes.heap().catalog().allow_format_4_records();
    checkpoint_.drop_with([&] {
      nodes.drop([&] {
        root.erase();
        nodes.heap().end_batch();  // Or it would overtake the journal of earlier groups.
        nodes.save_first(root);
        pause_point("tree.root_erased");
      });
    });
    recount_.call_off();
    versions_.note_change_of_any();
    return true;
  }

  void empty(PinnedLeaf& leaf) {
    const auto count = static_cast<std::int64_t>(leaf.node.count());
    if (count == 0) return;
    leaf.count_change.emplace(checkpoint_);
    leaf.pin.assign(NodeDraft{.low = leaf.node.low(), .high = leaf.node.high()}.encode(shape_));
    size_.add(-count, leaf.stamp);
  }

  // A group still has its pins when it settles.
  void note_changes_if_committed(Group& group) {
    unwrap(group).when_settled([this](bool committed) {
      if (committed) versions_.note_change_of_any();
    });
  }

  void count_if_committed(Group& group, int change) {
    const runtime::OpenGroup::OutsideBody outside(unwrap(group));
    unwrap(group).when_settled(
        [this, change, open = std::make_shared<Checkpoint::Change>(checkpoint_)](bool committed) {
          if (committed) size_.add(change);
        });
  }

  template <class Body>
  std::invoke_result_t<Body&, Group&> in_group(Body body) {
    return detail::atomically(unwrap(space()).heap(), body);
  }

  // A scan is quicker, but it needs every shard, and a map that is not yet in use.
  void recount() {
    runtime::OpenHeap& heap = unwrap(space()).heap();
    if (!std::exchange(was_counted_, true) && !runtime::may_lack_keys(unwrap(space()))) {
      return size_.add(count_by_scan());
    }
    for (runtime::Patience patience = heap.patience(Clock::now());;) {
      if (size_.try_set([this] { return count_by_walk(); })) return;
      patience.look(Clock::now());
      if (patience.is_spent()) throw Unavailable("an ordered map changes too fast to be counted");
    }
  }

  std::int64_t count_by_walk() const {
    std::int64_t count = 0;
    LeafWalk walk(space(), shape_, finder_, versions_, {});
    for (std::string_view key, value; walk.next(key, value);) ++count;
    return count;
  }

  std::int64_t count_by_scan() const {
    std::int64_t count = 0;
    for (ObjectScan scan = space().scan(); scan.next();) {
      if (Checkpoint::owns(scan.key())) continue;
      const Node node(scan.value(), shape_);
      if (node.level() == 0) count += static_cast<std::int64_t>(node.count());
    }
    return count;
  }

  const TreeShape shape_;
  alignas(kCacheLineBytes) Checkpoint checkpoint_;
  EntryCount size_;
  mutable Rebuild recount_;
  bool was_counted_ = false;
  const bool was_rootless_;
  mutable LeafFinder finder_{space(), shape_};
  mutable LeafVersions versions_;
  KeptKeys kept_keys_;
};

}  // namespace
}  // namespace farheap::containers

namespace farheap {

std::shared_ptr<detail::Tree> detail::Tree::open(const ObjectSpace& space, const TreeShape& shape) {
  const auto tree = SharedState::of<containers::OpenTree>(space, shape);
  tree->recover();
  return tree;
}

}  // namespace farheap
