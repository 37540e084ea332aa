// Frees objects that no stored pointer reaches. journal/collecting.md has the reasons.
//
// By itself it frees only those that a group has freed already. Such a free may wait for a barrier,
// so the group leaves a note, and after a crash a pass in the background finishes it. `collect`
// leaves such notes too. Any other object may be one that the program means to reattach to.
// Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/object_space.hpp"
#include "farheap/task.hpp"
#include "runtime/collector/collector_pass.hpp"

namespace farheap::runtime {

class Collector {
 public:
  explicit Collector(OpenHeap& heap);

  /// Starts the pass for the groups' frees, before any of the heap's objects is read.
  void start_pass();
  /// The notes that it leaves wait for the next opening.
  void stop_pass();
  void await_pass();
  bool is_passing() const { return running_pass_ != nullptr; }
  /// Must be shown every object that comes from the pool, before the program is.
  void see(protocol::ContainerId container, std::string_view key, std::string_view value) {
    if (CollectorPass* pass = running_pass_.load(std::memory_order_acquire)) [[unlikely]]
      pass->see(container, key, value);
  }
  /// Whether the running pass may yet free this object, unless it is shown it.
  bool may_free(std::uint64_t object) {
    CollectorPass* const pass = running_pass_.load(std::memory_order_acquire);
    return pass != nullptr && pass->may_free(object);
  }

  /// Tells later programs of this one's codecs that may hide a pointer. The records are queued.
  void record_program_codecs();
  /// The same for these, by their types' mangled names.
  void record_codecs(const std::vector<std::string>& types);
  /// Tells later programs that a value in that heap owns an object of this one. The first call for
  /// each heap waits until that is saved.
  void record_owning_heap(const OpenHeap& other);
  /// Throws `UsageError` if there is such a record.
  void check_has_no_owning_heaps();
  /// As `Heap::collect`, for a heap that the program has not used since it was opened.
  std::uint64_t collect(CollectorPass::Keep keep);

  /// The place of the note that a group has freed this object, if a pass could trust one.
  std::optional<WritePin> pin_freed_note(std::string_view object_key);
  /// It does not wait. False if the pool is full.
  bool try_write_freed_note(WritePin& note, std::string_view object_key);

 private:
  void check_sees_all_pointers();

  OpenHeap& heap_;
  Space& notes_;
  Mutex owning_heaps_mutex_;
  /// Those that this opening has recorded.
  std::set<protocol::HeapId> owning_heaps_;

  alignas(kCacheLineBytes) std::atomic<CollectorPass*> running_pass_{nullptr};
  /// It outlasts its run, since other threads may still be in `see`.
  std::unique_ptr<CollectorPass> pass_;
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> unpaid_notes_{0};
};

}  // namespace farheap::runtime
