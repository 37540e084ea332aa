// Keeps one heap from saving a pointer to a new object that another heap never saved.
//
// A pointer holds its heap's ID. So while another heap has unsaved new objects, each copy for this
// heap's outbox is searched for that ID.
//
// - A batch with such a copy is sent only once those objects are saved.
// - A batch for which another waits takes on no new wait, but is closed. So each wait is younger
//   than all those that it depends on, and they form no cycle.
// - If a heap fails first, its unsaved objects are *lost*. A batch that may point to one is never
//   sent, and its heap is fenced. That holds for each heap that opens before the program is told.
//
// Heaps that share no pointer never wait for each other. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "protocol/object.hpp"
#include "runtime/write_back/outbox.hpp"

namespace farheap::runtime {

class ForeignObjects {
 public:
  struct Ports {
    /// It is above the number of every object that this opening has made.
    std::function<std::uint64_t()> next_id;
    /// Whether the program has been told that the heap is fenced.
    std::function<bool()> has_told;
    /// On the thread that pumps.
    std::function<void(std::exception_ptr)> fence;
  };

  ForeignObjects(protocol::HeapId heap, std::string name, Outbox& outbox, Ports ports);
  ForeignObjects(const ForeignObjects&) = delete;
  ForeignObjects& operator=(const ForeignObjects&) = delete;
  ~ForeignObjects();

  /// Once new objects of this heap are in the outbox, and before anyone else can have a pointer.
  void note_new_objects(std::uint64_t lowest_number);
  /// From now on every copy is taken to point into every heap.
  void note_hidden_pointers() { may_hide_pointers_ = true; }
  /// Before these are copied.
  void look_through(std::span<const Outbox::Copy> copies);
  /// These two are for the thread that pumps.
  bool may_send(Ticket batch);
  void note_progress();
  /// Once the outbox has failed, as the heap closes. A heap that is destroyed loses nothing.
  void leave(bool is_destroyed);

 private:
  struct Member;
  struct Wait {
    Ticket batch;
    Member* maker;
    Ticket makers_batch;
    /// Of the maker's objects that the batch may point to.
    std::uint64_t highest_number;
  };
  struct NewObjects {
    Ticket batch;
    std::uint64_t lowest_number;
  };
  /// The numbers of another heap's lost objects lie in this range.
  struct Loss {
    protocol::HeapId heap;
    std::string heap_name;
    std::uint64_t lowest_number;
    std::uint64_t highest_number;
    const Loss* earlier = nullptr;
  };
  struct Refusal {
    Ticket batch;
    std::exception_ptr error;
  };
  /// Never freed, but used again, so that copiers can walk the list with no lock.
  struct alignas(kCacheLineBytes) Member {
    std::atomic<bool> is_taken{false};
    std::atomic<protocol::HeapId> heap{0};
    /// The newest batch that may have a new object, and one that is saved, which is no newer.
    std::atomic<Ticket> made{0};
    std::atomic<Ticket> saved{0};
    /// That of the last in `unsaved_`.
    std::atomic<std::uint64_t> lowest_number{0};
    Member* next = nullptr;

    /// The process's mutex guards it. Null once the heap has left.
    alignas(kCacheLineBytes) ForeignObjects* owner = nullptr;
  };
  struct Process {
    std::mutex mutex;
    std::atomic<Member*> first{nullptr};
  };

  /// The highest number up to `most` that these may name in that heap. Nothing if they name none.
  std::optional<std::uint64_t> highest_named(std::span<const Outbox::Copy> copies,
                                             protocol::HeapId heap, std::uint64_t most) const;
  void wait_for(Member& maker, std::uint64_t highest_number);

  /// These need the process's mutex.
  Member& take_member();
  void list_new_objects(Ticket batch, std::uint64_t lowest_number);
  void tell_others_of_failure();
  void learn_of(const Loss& loss);
  void refuse(Ticket batch, const Loss& loss);

  const ProcessMark mark_;
  const protocol::HeapId heap_;
  const std::string name_;
  Outbox& outbox_;
  const Ports ports_;
  Process& process_;
  Member* own_ = nullptr;
  /// Or a refusal.
  std::atomic<bool> has_waits_{false};
  std::atomic<bool> may_hide_pointers_{false};
  /// One of `losses_`. Copiers walk back from it with no lock.
  std::atomic<const Loss*> latest_loss_{nullptr};
  /// The pumping thread's own.
  std::exception_ptr due_error_;

  // The process's mutex guards these.
  std::deque<NewObjects> unsaved_;
  /// The newest batch that another heap has waited for.
  std::optional<Ticket> awaited_;
  std::deque<Wait> waits_;
  std::deque<Loss> losses_;
  std::optional<Refusal> refusal_;
  std::optional<Loss> own_loss_;
  std::atomic<bool> has_told_others_{false};
};

}  // namespace farheap::runtime
