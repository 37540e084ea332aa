// A server's log: one sequence of entries for all workers, so that they share each sync.
// Thread-safe, and it never waits for the disk.
//
// One batch is written and synced while the next gathers. So only the last can be torn, and a
// restart takes it whole or not at all. The log is a series of segments. Each starts with the
// server's own state and a census of its copies, and goes once every copy that has entries in it
// has a later checkpoint.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "server/disk/batch.hpp"
#include "server/disk/disk.hpp"
#include "server/disk/entry_reader.hpp"
#include "server/disk/sync_mark.hpp"

namespace farheap::server {

class Log {
 public:
  using Position = disk_format::Position;
  using CopyName = disk_format::CopyName;
  using Kind = disk_format::Kind;

  struct Checkpoint {
    Position last = 0;  // Zero if there is none.
    std::uint64_t bytes = 0;
    std::uint64_t excess_bytes = 0;  // Beyond the copy's footprint: padding and tombstones.

    static Checkpoint of(Position last, std::uint64_t bytes, std::uint64_t footprint_bytes) {
      return {last, bytes, bytes - std::min(bytes, footprint_bytes)};
    }
  };

  struct Copy {
    Position last = 0;
    Position needs_from = 0;  // Zero while its checkpoint has everything.
    Checkpoint checkpoint;
    Position born = 0;  // Tells it from a later copy of the same shard.
  };

  struct Segment {
    Position first = 0;
    std::uint64_t bytes = 0;
  };

  using StateName = std::pair<Kind, protocol::HeapId>;
  /// They are numbered among the rolls, where release 0.6 carries them along unread.
  static constexpr StateName kSyncCount{Kind::kRoll, 1};
  static constexpr StateName kHeapsFromOldDisk{Kind::kRoll, 2};

  /// What is on the disk.
  struct Contents {
    Position last = 0;
    Position marked = 0;  // By the `SyncMark`, at the start.
    std::deque<Segment> segments;
    std::map<CopyName, Copy> copies;
    /// Their checkpoints did not load. They keep their files and their place in each census, so
    /// that a later start can try again.
    std::map<CopyName, Copy> unloaded;
    std::map<StateName, std::string> state;
  };

  enum class Health : std::uint8_t { kSound, kFull, kFailed };

  /// Keeps all that is added meanwhile in one batch.
  class Together {
   public:
    explicit Together(Log* log);
    ~Together();
    Together(const Together&) = delete;
    Together& operator=(const Together&) = delete;

   private:
    Log* log_;
  };

  /// It may grow to `least_bytes` however little is stored. `on_progress` is called
  /// whenever the disk has done something, on its thread.
  Log(Disk& disk, std::uint32_t salt, std::uint64_t least_bytes, std::function<void()> on_progress);
  /// Goes on from there, in a new segment.
  void open(Contents contents);

  Disk& disk() const { return disk_; }
  std::uint32_t salt() const { return salt_; }

  // ---- Adding ----

  /// Replaces that part of the server's state, or of a heap's.
  void keep(Kind kind, protocol::HeapId heap, std::string body);
  void forget(protocol::HeapId heap);
  /// The copy as it was loaded, or else an empty one. It lasts until `end`.
  Copy& start(CopyName name);
  /// With `counts`, the entry's batch raises the sync count.
  void add(CopyName name, Copy& copy, Kind kind, bool counts,
           absl::FunctionRef<void(Batch&)> put_body);
  void end(CopyName name);
  /// A record has ended a missing copy. If it is an unloaded one, its checkpoint is set aside.
  void give_up(CopyName name);
  bool is_unloaded(CopyName name);
  /// Writes must be refused: much waits for the disk, or checkpoints need it to catch up.
  bool is_backlogged() const {
    return has_much_unsynced() || (is_outrunning() && (queued_bytes_ > 0 || awaits_flash_));
  }
  /// Only this holds up a repair. What that logs is stored too, and so allows a longer log.
  bool has_much_unsynced() const {
    return unsynced_bytes_.load(std::memory_order_relaxed) > kMostUnsyncedBytes;
  }

  // ---- Syncing ----

  Position last() const { return last_; }
  Position synced() const { return synced_; }
  void sync_through(Position position);
  /// Adds an entry that changes nothing, so that there is something to sync.
  void add_padding();
  /// Calls it on the disk's thread, or at once, when all that has been added is synced.
  void after_sync(std::function<void()> action);
  /// From now on, batches can raise the sync count, which is at least this.
  void count_syncs_from(std::uint64_t least);
  /// For protocol/restart.hpp. The disk has it.
  std::uint64_t sync_count() const { return synced_count_; }
  Health health() const { return health_; }
  /// Writes a census once there is something new to count, and tries a full disk again.
  void tick(Instant now, std::uint64_t stored_bytes);
  bool wants_ticks() const {
    return health_ == Health::kFull || (health_ == Health::kSound &&
                                        (owes_census_ || has_spent_segments_ || wants_checkpoint_));
  }

  // ---- Cutting ----

  bool wants_checkpoint() const { return wants_checkpoint_.load(std::memory_order_relaxed); }
  /// A copy that keeps the oldest segment, and that nobody else has claimed.
  std::optional<CopyName> claim_checkpoint();
  /// With a checkpoint of the copy that was `born` then, it cuts what is no longer needed. `from`
  /// is the first entry after that checkpoint began.
  void end_claim(CopyName name, Position born = 0, Checkpoint checkpoint = {0, 0, 0},
                 Position from = 0);
  /// The files that have the copy's objects. They stay until its next checkpoint, or its end.
  std::vector<EntryReader::File> files_of(CopyName name);
  /// A checkpoint could not be written, so none is tried for a while.
  void rest_from_checkpoints();
  /// Whether the last checkpoint was given up for want of a value on flash.
  void set_awaits_flash(bool awaits) { awaits_flash_ = awaits; }
  /// As `rest_from_checkpoints`, and it then calls `retry`.
  void retry_after_rest(std::function<void()> retry);
  /// From now on, a full disk counts as one that has failed.
  void stop_awaiting_room() { awaits_room_ = false; }
  bool has_failed_for_room() const { return has_failed_for_room_; }
  /// Whether the log is so long, for want of checkpoints, that it would fill the disk.
  bool is_outrunning() const { return is_outrunning_.load(std::memory_order_relaxed); }
  /// For what checkpoints have handed to the disk, and what it has finished with.
  void count_queued(std::int64_t bytes);
  /// False while checkpoints are ahead of the disk, or of their pace.
  bool may_queue() const { return queued_bytes_ < kMostQueuedBytes && allowed_bytes_ > 0; }

  std::uint64_t disk_bytes();
  std::uint64_t written_bytes() const { return written_bytes_; }

 private:
  static constexpr std::size_t kMostUnsyncedBytes = std::size_t{32} << 20;
  static constexpr std::int64_t kMostQueuedBytes = std::int64_t{2} << 20;

  using Hold = std::unique_lock<SpinLock>;

  // These need the lock.
  void append(CopyName name, Position previous, Kind kind,
              absl::FunctionRef<void(Batch&)> put_body);
  void append_state(StateName name, std::string body);
  void append_census();
  void start_segment();
  void set_needs_from(CopyName name, Copy& copy, Position from);
  void set_checkpoint(CopyName name, Copy& copy, Checkpoint checkpoint);
  void remove_after_sync(std::string file);
  void renew_files();
  void cut();
  void spend(Segment segment);
  void remove_spent_segment();
  void pace_checkpoints(Duration elapsed);

  /// Starts all that can be started, and gives up the lock.
  void proceed(Hold hold);
  void write();
  void on_written(std::error_code error);
  void on_synced(std::error_code error);
  void fail(std::error_code error);

  Disk& disk_;
  const std::uint32_t salt_;
  const std::uint64_t least_bytes_;
  const std::function<void()> on_progress_;

  SyncMark mark_;

  SpinLock lock_;
  Contents contents_;
  std::set<std::pair<Position, CopyName>> needs_;
  std::vector<CopyName> claimed_;
  std::vector<std::function<void()>> after_rest_;
  Batch gathering_;
  std::size_t together_count_ = 0;
  Position wanted_ = 0;
  std::deque<std::pair<Position, std::function<void()>>> after_sync_;
  std::uint64_t count_ = 0;
  bool counts_syncs_ = false;
  bool gathers_change_ = false;
  bool is_writing_ = false;
  bool wants_new_segment_ = false;
  std::uint64_t stored_bytes_ = 0;
  std::uint64_t log_bytes_ = 0;
  std::uint64_t checkpoint_bytes_ = 0;
  std::uint64_t excess_bytes_ = 0;
  std::uint64_t preamble_bytes_ = 0;
  std::uint64_t bytes_since_tick_ = 0;
  std::deque<Segment> spent_segments_;
  std::vector<Segment> segments_of_unloaded_;  // No other copy needs them.
  std::uint64_t bytes_since_removal_ = 0;
  bool is_far_behind_ = false;
  Instant now_;
  Instant next_census_;
  Instant next_retry_;
  Instant next_removal_;
  Instant next_checkpoint_;
  std::optional<Instant> next_renewal_;  // A start has just read every file.
  Position renewed_through_ = 0;         // Segments that start by this entry are to go.

  // These belong to whoever has set `is_writing_`.
  Batch writing_;
  std::string writing_to_;
  Position writing_through_ = 0;
  std::uint64_t writing_count_ = 0;

  std::atomic<Position> last_{0};
  std::atomic<std::size_t> unsynced_bytes_{0};
  alignas(kCacheLineBytes) std::atomic<Position> synced_{0};
  std::atomic<std::uint64_t> synced_count_{0};
  std::atomic<Health> health_{Health::kSound};
  std::atomic<bool> must_retry_{false};
  std::atomic<bool> owes_census_{false};
  std::atomic<bool> has_spent_segments_{false};
  std::atomic<bool> wants_checkpoint_{false};
  std::atomic<bool> is_outrunning_{false};
  std::atomic<bool> awaits_room_{true};
  std::atomic<bool> has_failed_for_room_{false};
  std::atomic<bool> awaits_flash_{false};
  std::atomic<std::int64_t> queued_bytes_{0};
  std::atomic<std::int64_t> allowed_bytes_{0};
  std::atomic<std::uint64_t> written_bytes_{0};
};

}  // namespace farheap::server
