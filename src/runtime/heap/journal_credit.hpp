// Holds the pool's room for the journals of a heap's atomic groups. Thread-safe.
//
// One journal is in the pool at a time, and it is no larger than all the unsaved groups. So a group
// commits only while the heap has room for a journal of that size. Room that was borrowed from a
// full pool serves for one short turn, so that other heaps get theirs.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <mutex>
#include <optional>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "client/heap_session.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/journal_room.hpp"

namespace farheap::runtime {

class JournalCredit final : public JournalRoom {
 public:
  struct Needs {
    /// Of the groups that have committed, and whose journals are not yet erased.
    std::function<std::size_t()> unsaved_bytes;
    /// Waits until there are none. Throws if the pool stops saving.
    std::function<void()> save_groups;
    /// Has `give_back_if_due` called soon.
    std::function<void()> wake;
    /// As `OpenHeap::lock_in_line`.
    std::function<std::unique_lock<Mutex>(Mutex&)> lock_in_line;
  };

  JournalCredit(client::HeapSession& session, Needs needs);

  std::optional<Admission> try_admit(std::size_t bytes) override;
  Admission admit(std::size_t bytes, bool may_wait) override;

  /// The leader wants the credit that is not in use.
  void note_recall();
  /// True while some is still to go back.
  bool give_back_if_due(Instant now);

 private:
  void leave(std::size_t bytes) override { admitted_bytes_ -= bytes; }
  std::size_t journal_bytes_with(std::size_t admitted_bytes) const;
  bool is_unused() const { return admitted_bytes_ == 0 && needs_.unsaved_bytes() == 0; }
  void hold(std::size_t journal_bytes, bool may_wait);
  void drain();
  bool try_give_back();

  client::HeapSession& session_;
  const Needs needs_;
  /// The largest journal for which groups are admitted. It is `held_bytes_`, or zero.
  std::atomic<std::size_t> open_bytes_{0};
  /// Whether some of what is held goes back as soon as it is unused.
  std::atomic<bool> is_owed_{false};
  std::atomic<bool> is_recalled_{false};

  Mutex mutex_;
  std::size_t held_bytes_ = 0;
  /// The maximum, unless it is borrowed.
  Instant turn_ends_at_ = Instant::max();

  alignas(kCacheLineBytes) std::atomic<std::size_t> admitted_bytes_{0};
};

}  // namespace farheap::runtime
