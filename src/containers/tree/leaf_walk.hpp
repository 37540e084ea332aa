// Goes through the leaves of a B+tree that a range touches, and fetches them ahead.
//
// Each step is a new search, for where the last leaf's range ended. So it holds nothing in between,
// and no split or merge can make it skip or repeat a key. If the leaf may have changed since it was
// copied, the search is for what follows the last key.
#pragma once

#include <cstddef>
#include <string>

#include "containers/tree/leaf_finder.hpp"
#include "containers/tree/leaf_versions.hpp"
#include "containers/tree/node.hpp"

namespace farheap::containers {

class LeafWalk final : public detail::TreeCursor {
 public:
  LeafWalk(const ObjectSpace& space, const detail::TreeShape& shape, LeafFinder& finder,
           LeafVersions& versions, detail::TreeRange range)
      : space_(space),
        shape_(shape),
        finder_(finder),
        versions_(versions),
        rest_(std::move(range)) {
    versions_.add_watcher();
  }
  ~LeafWalk() override { versions_.remove_watcher(); }

  bool next(std::string_view& key, std::string_view& value) override;

 private:
  bool next_leaf();
  TreePlace start() const;
  void drop_rest_of_leaf();
  /// Copies the leaf that the rest of the range starts in.
  bool copy_leaf(bool fetches_ahead);
  void prefetch_after(const Node& parent, TreePlace place);
  void take(const Node& leaf);
  Access access() const;

  const ObjectSpace& space_;
  const detail::TreeShape& shape_;
  LeafFinder& finder_;
  LeafVersions& versions_;
  /// The part of the range that lies beyond `leaf_`.
  detail::TreeRange rest_;
  bool has_rest_ = true;
  std::size_t leaves_ = 0;
  /// How many leaves after this one have been asked for.
  std::size_t ahead_ = 0;
  std::string start_key_;
  std::string bytes_;
  std::optional<Node> leaf_;
  /// The entries of `leaf_` that are still to come.
  std::size_t first_ = 0;
  std::size_t end_ = 0;
  /// Whether the last step gave an entry of `leaf_`.
  bool is_within_leaf_ = false;
  const LeafVersions::Version* version_ = nullptr;
  std::uint64_t copied_version_ = 0;
};

}  // namespace farheap::containers
