// Keeps one heap from being left with a plain pointer to an object that another has freed.
//
// Nothing tells when a `Ptr` is removed. So a heap is a *holder* once the process has opened one of
// its roots whose type may have one. If any such root leads to objects that may have one, every
// heap's objects are holders too.
//
// - A plain free is sent only when the other holders have saved the writes that ended before it.
// - A holder that fails first has *lost removals*. It may point to any object that there was, so
//   no plain free of those is ever sent. That holds for each heap that opens before the program is
//   told, and until that heap closes.
//
// A process with one heap pays nothing. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "runtime/interface/plain_free.hpp"

namespace farheap::runtime {

class CoreHeap;

class ForeignPointers {
 public:
  explicit ForeignPointers(CoreHeap& heap);

  /// Once the heap is whole, and before it waits for its barriers to end.
  void enter();
  void leave();
  /// Before a handover, a destruction, or a close that has saved everything.
  void note_nothing_to_lose();
  /// Once the outbox has failed.
  void note_failure();

  void hold(bool are_in_objects);
  bool has_other_holders() const;
  /// Has the other holders save their writes.
  std::function<Unlinks()> save_other_holders();
  /// Whether a holder with lost removals may point to this heap's object.
  bool must_keep(std::uint64_t number) const;
  bool must_keep_any() const { return kept_below_ != 0; }

 private:
  struct Process {
    std::mutex mutex;
    std::vector<ForeignPointers*> members;
    std::atomic<int> count{0};
  };

  /// These need the process's mutex.
  bool may_objects_hold() const;
  bool has_unsaved_removals(bool may_objects_hold) const;
  bool is_another_clearing() const;
  void give_up_removals();
  void keep_objects_for(const ForeignPointers& holder);

  CoreHeap& heap_;
  Process& process_;
  /// Zero until a holder loses removals.
  std::atomic<std::uint64_t> kept_below_{0};
  /// The process's mutex guards these.
  bool is_holder_ = false;
  bool leads_to_holders_ = false;
  bool has_nothing_to_lose_ = false;
  bool has_lost_removals_ = false;
};

}  // namespace farheap::runtime
