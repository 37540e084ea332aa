// Frees what a crash has left behind, in the background. journal/collecting.md has the reasons.
//
// Only two kinds of object may be collected: those that were made as owned, and those that a group
// has freed. One goes if no stored pointer reaches it when the heap is opened after a crash. Before
// an object's owner goes where a pass cannot look, the object must be exempted with `keep` or
// `keep_all`. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "base/spin_lock.hpp"
#include "farheap/object_space.hpp"
#include "farheap/task.hpp"
#include "runtime/collector/collector_pass.hpp"

namespace farheap::runtime {

class Collector {
 public:
  Collector(OpenHeap& heap, Space& settings);

  /// For a heap whose format allows a collector, before any of its objects is read.
  void start();
  /// For a heap whose records are lost.
  void turn_off() { is_off_ = true; }
  void stop_pass();
  /// With no pass running. If nothing is left to collect, the next barrier records that.
  void before_closing();
  void await_pass();

  /// Must be shown every object that comes from the pool, before the program is.
  void see(protocol::ContainerId container, std::string_view key, std::string_view value) {
    if (CollectorPass* pass = running_pass_.load(std::memory_order_acquire)) [[unlikely]]
      pass->see(container, key, value);
  }
  bool is_passing() const { return running_pass_ != nullptr; }

  /// Whether an object that is made as owned may have an ID that says so.
  bool admits_owned_ids() { return admits_owned_ids_ || try_admit_owned_ids(); }
  /// Exempts an object that was made as owned, with its neighbours. That is saved on return.
  void keep(std::uint64_t object);
  /// Exempts every object so far, and all that this owner will make.
  void keep_all();
  /// The same for every heap that this process opens from now on.
  static void keep_all_in_process();
  /// An object may have lost its last owner without being freed, so the next opening makes a pass.
  void note_leak() { has_leaks_ = true; }
  /// This process may have owners that outlast the opening, so its later openings make no pass.
  void note_local_owners() const;

  /// A group calls this before it pins a note. It may wait for local room.
  void prepare_for_notes();
  bool is_prepared_for_notes() const { return has_record_ || is_off_; }
  /// The place of the note that a group has freed this object, unless nothing is ever collected.
  std::optional<WritePin> pin_freed_note(std::uint64_t object);
  /// It does not wait. False if the pool is full.
  bool try_write_freed_note(WritePin& note, std::uint64_t object);

 private:
  bool try_admit_owned_ids();
  void run_pass();
  /// These need the mutex.
  void make_record_if_missing();
  void save_record();

  OpenHeap& heap_;
  Space& settings_;
  Space& notes_;

  alignas(kCacheLineBytes) std::atomic<CollectorPass*> running_pass_{nullptr};
  /// It outlasts its run, since other threads may still be in `see`.
  std::unique_ptr<CollectorPass> pass_;
  std::atomic<bool> is_off_{false};
  std::atomic<bool> has_record_{false};
  std::atomic<bool> admits_owned_ids_{false};
  std::atomic<bool> has_leaks_{false};

  alignas(kCacheLineBytes) Mutex mutex_;
  /// Its serial number does not change once `has_record_` is set.
  CollectorRecord record_;
  /// Some of the runs of IDs whose notes are saved.
  std::array<std::uint64_t, 32> kept_runs_{};
  std::atomic<std::uint32_t> unpaid_notes_{0};
};

}  // namespace farheap::runtime
