// Finds a cache's entries again after a crash, a few at a time, while the cache is in use.
//
// An entry is counted, which means that it is in the totals and has a record in the log, if it was
// added since the crash or if the recount has passed its hash. The recount passes an entry while it
// has it pinned, so whoever holds an entry's write pin gets a lasting answer from `is_counted`.
// It steps over what is lost. The rest of a lost shard is a *gap*, which is counted once that shard
// has returned. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"
#include "farheap/task.hpp"
#include "runtime/catalog/key_walk.hpp"

namespace farheap::containers {

class CacheRecount {
 public:
  /// What a checkpoint keeps of a recount that is under way.
  struct Progress {
    std::uint64_t next_hash = 0;
    /// Entries added since the crash have the tickets that follow this.
    std::uint64_t last_ticket_before = 0;
    /// A guess, from the last checkpoint before the crash.
    std::uint64_t uncounted_bytes = 0;
  };
  /// Counts an entry, which is pinned.
  using Count = FunctionRef<void(std::string_view key, std::string_view entry)>;
  /// Deals with an object that is not an entry.
  using Other = FunctionRef<void(std::string_view key)>;
  /// Erases an entry that the budget cannot hold. If it returns false, the step throws.
  using EraseOversize = FunctionRef<bool(std::string_view key)>;

  /// `last_ticket` is the cache's newest, and must outlive this.
  CacheRecount(ObjectSpace space, const std::atomic<std::uint64_t>& last_ticket);

  /// No other call may be running during these two, except that `start` waits for `step`.
  void start(const Progress& progress);
  Progress progress() const { return {next_hash_, last_ticket_before_, uncounted_bytes_}; }

  bool is_running() const { return running_; }
  /// Whether it is running, or a gap may be ready to be counted.
  bool has_work() const { return running_ || (gap_count_ != 0 && returned_gap()); }
  bool has_met_loss() const { return gap_count_ != 0 || has_lost_entry_; }
  bool is_counted(std::string_view key, std::uint64_t ticket) const;
  std::uint64_t uncounted_bytes() const { return running_ ? uncounted_bytes_.load() : 0; }
  /// An entry that was not counted has been replaced or dropped.
  void note_gone(std::uint64_t charge);

  /// The recount must keep well ahead of the bytes that stores add, since until it ends the
  /// capacity rests on a guess.
  void note_added(std::uint64_t bytes);
  bool is_behind() const { return running_ && bytes_due_ > 0; }
  /// Passes some dozens of objects. Returns false if it had no work.
  bool step(Count count, Other other, EraseOversize erase_oversize);

 private:
  using Key = runtime::KeyWalk::Key;

  struct Gap {
    std::atomic<bool> exists{false};
    std::atomic<std::uint64_t> first_hash{0};
    /// Its shard is not lost, and yet cannot be listed.
    std::atomic<bool> is_corrupt{false};
  };

  std::optional<protocol::ShardIndex> returned_gap() const;
  void turn_page();
  void turn_page_of_gap();
  void prefetch(std::span<const Key> keys) const;
  void pass(std::span<const Key> same_hash, Count count, Other other, EraseOversize erase_oversize);

  ObjectSpace space_;
  const std::atomic<std::uint64_t>& last_ticket_;
  std::atomic<bool> running_{false};
  std::uint64_t last_ticket_before_ = 0;
  std::atomic<std::uint64_t> next_hash_{0};
  std::atomic<std::uint64_t> uncounted_bytes_{0};
  std::atomic<std::int64_t> bytes_due_{0};
  std::atomic<bool> has_lost_entry_{false};
  std::vector<Gap> gaps_;
  std::atomic<std::size_t> gap_count_{0};

  Mutex mutex_;
  std::optional<runtime::KeyWalk> walk_;
  std::span<const Key> rest_of_page_;
  /// The gap that the walk is of, once the recount has stopped running.
  protocol::ShardIndex gap_shard_ = 0;
  /// The mean so far, which sets how many are fetched ahead.
  std::uint64_t usual_charge_ = kMaxChunkBytes;
};

}  // namespace farheap::containers
