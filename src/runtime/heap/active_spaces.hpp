// Which of a heap's containers the next barrier must look at, so that idle ones cost it nothing.
//
// A container first shows that it has work, and then calls `add`. `remove_if` first clears the
// container's flag, and then looks for work. So one of the two sees the other, and a container with
// work is a member by the time that `add` returns. See journal/no-cliffs.md. Thread-safe.
#pragma once

#include <absl/container/btree_set.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "farheap/function_ref.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {

class ActiveSpaces {
 public:
  /// Each container has one. While it is set, the container is a member.
  using Flag = std::atomic<bool>;

  void add(protocol::ContainerId id, Flag& flag) {
    const std::lock_guard lock(mutex_);
    ids_.insert(id);
    flag = true;
  }
  void remove_if(protocol::ContainerId id, Flag& flag, FunctionRef<bool()> has_no_work) {
    const std::lock_guard lock(mutex_);
    // If it has been forgotten, the member with that ID is the same container opened anew.
    if (!flag.exchange(false)) return;
    if (has_no_work()) {
      ids_.erase(id);
    } else {
      flag = true;
    }
  }
  /// For a container that nobody can use any more.
  void remove(protocol::ContainerId id, Flag& flag) {
    const std::lock_guard lock(mutex_);
    flag = false;
    ids_.erase(id);
  }
  /// The lowest member above `id`, or of all.
  std::optional<protocol::ContainerId> first_after(std::optional<protocol::ContainerId> id) const {
    const std::lock_guard lock(mutex_);
    const auto found = id ? ids_.upper_bound(*id) : ids_.begin();
    return found == ids_.end() ? std::nullopt : std::optional(*found);
  }

 private:
  mutable std::mutex mutex_;
  absl::btree_set<protocol::ContainerId> ids_;
};

}  // namespace farheap::runtime
