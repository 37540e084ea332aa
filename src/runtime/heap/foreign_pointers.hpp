// Keeps a crash from leaving one heap with a plain pointer to an object that another has freed.
//
// Nothing tells when a `Ptr` is removed. So a heap is a *holder* once the process has opened one of
// its roots whose type may have one. If any such root leads to objects that may have one, every
// heap's objects are holders too. A plain free is sent only when the other holders have saved the
// writes that ended before it. A process with one heap pays nothing. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

namespace farheap::runtime {

class CoreHeap;

class ForeignPointers {
 public:
  explicit ForeignPointers(CoreHeap& heap);

  /// Once the heap is whole, and before it waits for its barriers to end.
  void enter();
  void leave();

  void hold(bool are_in_objects);
  bool has_other_holders() const;
  /// Has the other holders save their writes. The result says when they have, or never will.
  std::function<bool()> save_other_holders();

 private:
  struct Process {
    std::mutex mutex;
    std::vector<ForeignPointers*> members;
    std::atomic<int> count{0};
  };

  /// These need the process's mutex.
  bool may_objects_hold() const;
  bool has_unsaved_removals(bool may_objects_hold) const;

  CoreHeap& heap_;
  Process& process_;
  /// The process's mutex guards these.
  bool is_holder_ = false;
  bool leads_to_holders_ = false;
};

}  // namespace farheap::runtime
