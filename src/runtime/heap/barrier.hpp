// Flush barriers, and the erasures that wait for one.
//
// One background task runs a heap's barriers, one after another, and callers that arrive together
// share one. A barrier makes a single pass over what is dirty, so it ends under constant writes.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "runtime/heap/dirty_pass.hpp"
#include "runtime/heap/held_erasures.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {

class OpenHeap;
class Space;

class Barrier {
 public:
  explicit Barrier(OpenHeap& heap) : heap_(heap) {}

  /// Returns when every write that ended before the call is saved.
  void flush();
  /// Waits a while for whatever a barrier can save without waiting for a write pin, such as the
  /// caller's.
  void flush_unguarded(Duration patience, FunctionRef<bool()> give_up = [] { return false; });

  /// Throws `UsageError` if the caller holds a write guard.
  static void check_may_flush();
  /// Has each container write what it keeps outside its objects. No barrier may be running.
  void flush_attachments();

  /// Lists an erasure, once the caller's write pins have ended. Returns its serial number.
  std::uint32_t hold_erasure(Space& space, std::string_view key, PinTable& pins);
  /// Waits if too many erasures are held.
  void pace_erasures(Space& space);
  DirtyPass& pass() { return pass_; }
  /// For a space that is being forgotten, which a running barrier may still have listed.
  void keep_through_round(std::shared_ptr<Space> space);
  /// Adds an object to the pass that is under way.
  void save_by_key(Space& space, std::string_view key);
  /// Waits if too many have been added.
  void pace_moves(Space& space);

  /// On the background thread: starts a barrier for erasures that have waited. True if any wait.
  bool tick(Instant now);
  bool is_running() const { return running_; }

 private:
  using Object = ListedObject;
  struct Round {
    std::atomic<bool> done{false};
    std::exception_ptr error;
  };

  std::shared_ptr<Round> request();
  std::size_t most_listed() const;
  void run_rounds();
  void run_round();
  void run_attachments();
  void save_dirty();
  bool is_time_to_copy() const;
  void save_some_moved(std::vector<Object>& later);
  void warm(std::span<const Object> objects) const;
  void save_listed(std::vector<Object> objects, std::uint32_t wanted_state);
  bool try_save_listed(const Object& object, std::uint32_t wanted_state);
  void wait_for(FunctionRef<bool()> ready);
  void wait_until_saved();

  OpenHeap& heap_;
  DirtyPass pass_{heap_};
  std::atomic<bool> running_{false};
  /// The pins of the barrier's task, while it runs attachments.
  std::atomic<const PinTable*> own_pins_{nullptr};
  std::atomic<bool> waiting_for_guard_{false};

  HeldErasures held_;
  /// The barrier's own: the erasures that it covers, and what they count for in `held_`.
  std::vector<Object> covered_;
  std::size_t covered_count_ = 0;

  alignas(kCacheLineBytes) std::atomic<std::size_t> moved_count_{0};
  Instant held_since_ = Instant::max();
  SpinLock lock_;
  std::shared_ptr<Round> next_round_;
  std::vector<Object> moved_;
  std::vector<std::shared_ptr<Space>> kept_;
};

}  // namespace farheap::runtime
