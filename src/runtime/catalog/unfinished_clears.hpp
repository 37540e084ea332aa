// The clears that visit each entry, and that the pool has failed half way.
//
// Such a call cannot be undone, so it returns, and a background task finishes it. Whoever could
// tell the difference waits for that. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "farheap/object_space.hpp"
#include "runtime/interface/guard_waits.hpp"

namespace farheap::runtime {

class OpenHeap;
class Space;

class UnfinishedClears {
 public:
  explicit UnfinishedClears(OpenHeap& heap) : heap_(heap) {}

  /// Repeats `finish` while it throws `Unavailable`. If it fails in another way, `give_up` runs,
  /// and the next flush reports that.
  void add(const ObjectSpace& handle, std::function<void()> finish, std::function<void()> give_up);
  /// These throw `Unavailable` at the heap's timeout.
  void await(const Space& space) const;
  void await_all() const;
  /// Whether the oldest is waiting for a guard of the program's.
  bool is_held_up() const;
  /// Whether there are any, and none is run by the task with these `waits`.
  bool has_only_others(const GuardWaits* waits) const;

 private:
  struct Clear {
    const Space* space = nullptr;
    GuardWaits guard_waits;
  };

  void remove(const std::shared_ptr<Clear>& clear);
  std::shared_ptr<const Clear> oldest() const;

  OpenHeap& heap_;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<Clear>> clears_;
  std::atomic<bool> has_any_{false};
};

}  // namespace farheap::runtime
