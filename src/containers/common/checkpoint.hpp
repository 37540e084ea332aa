// A container's summary (counts, cursors), with a way to tell after a restart whether it is exact.
//
// A mark is saved before the first change that follows a checkpoint, and erased only after the next
// checkpoint and every change before it are saved. If a restart finds the mark, the container
// rebuilds its summary from its objects. A flush never waits for a change here: it skips the
// checkpoint, which costs a rebuild at worst. So does the loss of either record's shard.
// Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/own_writes.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {

class Checkpoint {
 public:
  /// Lasts for one change to the container, and until its pins have ended.
  class Change {
   public:
    explicit Change(Checkpoint& checkpoint);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change() { --checkpoint_.changes_; }

   private:
    const runtime::OpenChange change_;
    Checkpoint& checkpoint_;
  };

  Checkpoint(ObjectSpace space, std::size_t summary_bytes,
             runtime::IsOwnWrite is_own_write = is_own_or_erased);

  /// The checkpoint's own keys are one byte long.
  static bool owns(std::string_view key) { return key.size() == 1; }

  /// For a container of nodes, which erases only those that no other links to.
  static bool is_own_or_erased(const protocol::WriteRecord& record) {
    return owns(record.key) || record.erased;
  }

  enum class State : std::uint8_t {
    /// The container has never been changed.
    kNew,
    kExact,
    /// The summary is an older one, or empty.
    kStale,
  };
  using Restore = FunctionRef<void(State, std::string_view summary)>;

  /// Reads the checkpoint and passes it to `restore`, until one call has succeeded.
  void recover(Restore restore) {
    if (!recovered_.load(std::memory_order_acquire)) recover_once(restore);
  }
  /// For `before_flush`. No change runs during `summarise`, which may write objects of its own.
  /// The container's attachment is kept awake for as long as there is a mark.
  void save(FunctionRef<std::string()> summarise);
  /// `drop` erases the whole container, and so the mark too. No change to what it leaves may begin
  /// before this returns.
  void drop_with(FunctionRef<void()> drop);
  /// The summary will not be exact again while this owner has the container.
  void give_up() { has_given_up_ = true; }

 private:
  void recover_once(Restore restore);
  void mark();
  void unmark(FunctionRef<std::string()> summarise);
  bool is_lost(std::string_view key) const;
  WritePin put_without_credit(std::string_view key, std::size_t zero_bytes) const;

  ObjectSpace space_;
  std::size_t summary_bytes_;
  Mutex recovery_mutex_;
  std::atomic<bool> recovered_{false};

  Mutex mutex_;
  std::atomic<std::uint32_t> changes_{0};
  std::atomic<bool> marked_{false};
  std::atomic<bool> has_given_up_{false};
};

}  // namespace farheap::containers
