// Keeps a crash from leaving one heap with a plain pointer to an object that another heap lacks.
//
// Nothing tells where a `Ptr` is stored. So a heap is a *holder* once the process has opened one of
// its roots whose type may have one, and while any other heap is a holder:
//
// - a new object is saved before the program has its pointer;
// - a plain free is sent only when every holder has saved the writes that ended before it.
//
// No heap's writes wait for another's, and a process with one heap pays nothing. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

namespace farheap::runtime {

class CoreHeap;

class ForeignPointers {
 public:
  explicit ForeignPointers(CoreHeap& heap);

  bool is_holder() const { return is_ready_to_hold_; }
  /// Waits until the objects that other heaps have made so far are saved.
  void become_holder();
  /// Call it once a new object is in the outbox. If true, that must be saved before it is used.
  bool must_save_new_object();
  /// Has the other holders save their writes. The result says when they have, or never will.
  std::function<bool()> save_other_holders();
  /// Before the heap waits for its barriers to end.
  void leave();

 private:
  struct Process {
    std::mutex mutex;
    /// The heaps that are holders, or have made an object.
    std::vector<ForeignPointers*> members;
    std::atomic<int> holders{0};
  };

  void join_locked();
  bool has_other_holders() const;

  CoreHeap& heap_;
  Process& process_;
  /// These change under the process's mutex.
  std::atomic<bool> has_joined_{false};
  std::atomic<bool> is_counted_{false};
  bool has_left_ = false;
  std::atomic<bool> is_ready_to_hold_{false};
};

}  // namespace farheap::runtime
