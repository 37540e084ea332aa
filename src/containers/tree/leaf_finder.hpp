// Finds a B+tree's leaves, also those that lie below a lost inner node.
//
// Such an *orphan* is found by a scan of the sound shards. Its range cannot change, since a split
// or a merge needs a way down from the root. So it grows instead. Thread-safe.
#pragma once

#include <cstdint>
#include <exception>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "containers/tree/descent.hpp"
#include "farheap/task.hpp"

namespace farheap::containers {

class LeafFinder {
 public:
  LeafFinder(const ObjectSpace& space, const detail::TreeShape& shape)
      : space_(space), shape_(shape) {}

  /// As `descend`, to level 0.
  template <class Look, class Use>
  bool find(TreePlace place, Look look, Use use) {
    return find(place, look, use, [](auto search) { search(); });
  }
  /// The same, but `run(search)` is called to search for an orphan, which may scan the tree.
  template <class Look, class Use, class Run>
  bool find(TreePlace place, Look look, Use use, Run run) {
    while (true) {
      Descent descent = descend_until_lost(place, 0, look, use);
      if (!descent.loss) [[likely]]
        return descent.has_level;
      std::optional<NodeId> orphan;
      run([&] { orphan = find_orphan(place, descent.lost_node); });
      if (!orphan) std::rethrow_exception(descent.loss);
      if (use(*orphan)) return true;
    }
  }

 private:
  struct Descent {
    bool has_level = false;
    std::exception_ptr loss;
    NodeId lost_node = kRootNode;
  };
  struct Orphan {
    std::optional<std::string> low;
    NodeId id;
  };

  /// What `use` throws is left to the caller.
  template <class Look, class Use>
  Descent descend_until_lost(TreePlace place, unsigned level, Look look, Use use) const {
    std::optional<NodeId> looking_at;
    const auto watched_look = [&](NodeId id, auto visit) {
      looking_at = id;
      const bool exists = look(id, visit);
      looking_at.reset();
      return exists;
    };
    try {
      return {descend(space_, shape_, place, level, watched_look, use)};
    } catch (const DataLost&) {
      if (!looking_at) throw;
      return {false, std::current_exception(), *looking_at};
    }
  }

  std::optional<NodeId> find_orphan(TreePlace place, NodeId lost_node);
  void list_orphans();

  const ObjectSpace& space_;
  const detail::TreeShape& shape_;
  Mutex mutex_;
  /// In the order of their ranges.
  std::vector<Orphan> orphans_;
  /// The lost nodes whose orphans are all listed, unless shards have been lost again since.
  std::set<NodeId> searched_;
  std::uint64_t losses_ = 0;
  std::vector<std::shared_ptr<void>> room_;
};

}  // namespace farheap::containers
