// The containers of one heap that this process knows. Each is charged to the budget, and is
// forgotten some time after its last handle and its last resident object have gone. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "runtime/heap/active_spaces.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::runtime {

class SpaceTable {
 public:
  using Spaces = std::vector<std::shared_ptr<CoreSpace>>;

  explicit SpaceTable(CoreHeap& heap) : heap_(heap) {}

  /// A handle that keeps the container known, and the heap alive.
  ObjectSpace open(protocol::ContainerId id, std::string_view name);
  /// The container stays known for as long as the heap is open.
  CoreSpace& hold(protocol::ContainerId id, std::string_view name, bool temporary);
  /// `forgotten` gets the totals of those that are no longer known.
  Spaces all(ContainerStats* forgotten = nullptr) const;
  /// Null if it is not known.
  std::shared_ptr<CoreSpace> find(protocol::ContainerId id) const;
  ActiveSpaces& active() { return active_; }
  /// In the order of their IDs. It meets one that becomes active meanwhile, unless it is past that.
  void for_each_active(FunctionRef<void(CoreSpace&)> visit) const;
  /// Looks at a few containers that have no handle, and forgets those that are idle.
  void retire_idle();

  /// These apply to each container, later ones too.
  void refuse_calls();
  void refuse_calls_in_child();
  /// Forgets no more, and returns all.
  Spaces close();
  /// Leaves what is still resident to the runtime. Nothing can be saved any more.
  void leave_runtime();

 private:
  struct Row {
    std::shared_ptr<CoreSpace> space;
    std::size_t handles = 0;
    bool is_listed = false;
  };

  void release(protocol::ContainerId id);

  CoreHeap& heap_;
  mutable std::mutex mutex_;
  /// The child of a fork goes through these, so they change only under a `NoFork`.
  absl::flat_hash_map<protocol::ContainerId, Row> rows_;
  std::atomic<protocol::ContainerId> highest_id_{0};
  ActiveSpaces active_;
  /// Those that had no handle when they were listed, oldest first.
  std::deque<protocol::ContainerId> unused_;
  std::atomic<bool> has_many_unused_{false};
  bool closed_ = false;
  bool refusing_ = false;
  ContainerStats forgotten_;
};

}  // namespace farheap::runtime
