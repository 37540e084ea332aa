// Keeps a crash from leaving one heap with a pointer to a new object that another heap never saved.
//
// A pointer holds its heap's ID. So while another heap has unsaved new objects, each copy for this
// heap's outbox is searched for that ID.
//
// - A batch with such a copy is sent only once those objects are saved, or never can be.
// - A batch for which another waits takes on no new wait, but is closed. So each wait is younger
//   than all those that it depends on, and they form no cycle.
//
// Heaps that share no pointer never wait for each other. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <span>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "protocol/object.hpp"
#include "runtime/write_back/outbox.hpp"

namespace farheap::runtime {

class ForeignObjects {
 public:
  ForeignObjects(protocol::HeapId heap, Outbox& outbox);
  ForeignObjects(const ForeignObjects&) = delete;
  ForeignObjects& operator=(const ForeignObjects&) = delete;
  ~ForeignObjects();

  /// Once a new object of this heap is in the outbox, and before anyone else can have its pointer.
  void note_new_object();
  /// From now on every copy is taken to point into every heap.
  void note_hidden_pointers() { may_hide_pointers_ = true; }
  /// Before these are copied.
  void look_through(std::span<const Outbox::Copy> copies);
  /// These two are for the thread that pumps.
  bool may_send(Ticket batch);
  void note_progress();
  /// Once the outbox has failed, as the heap closes.
  void leave();

 private:
  struct Member;
  struct Wait {
    Ticket batch;
    Member* maker;
    Ticket makers_batch;
  };
  /// Never freed, but used again, so that copiers can walk the list with no lock.
  struct alignas(kCacheLineBytes) Member {
    std::atomic<bool> is_taken{false};
    std::atomic<protocol::HeapId> heap{0};
    /// The newest batch that may have a new object, and one that is saved, which is no newer.
    std::atomic<Ticket> made{0};
    std::atomic<Ticket> saved{0};
    Member* next = nullptr;

    // The process's mutex guards these. The outbox is null once the heap has left.
    alignas(kCacheLineBytes) Outbox* outbox = nullptr;
    /// The newest batch that another heap has waited for.
    std::optional<Ticket> awaited;
    std::deque<Wait> waits;
  };
  struct Process {
    std::mutex mutex;
    std::atomic<Member*> first{nullptr};
  };

  Member& join(protocol::HeapId heap);
  void wait_for(Member& maker);

  const ProcessMark mark_;
  Outbox& outbox_;
  Process& process_;
  Member& own_;
  std::atomic<bool> has_waits_{false};
  std::atomic<bool> may_hide_pointers_{false};
};

}  // namespace farheap::runtime
