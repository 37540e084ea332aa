// This server's copy of one shard: its objects, its epochs, its tail and its tombstones.
//
// Every change checks its epochs under the same lock that a new record takes, so once a record is
// adopted no write from an older epoch or owner can follow. Reads take no lock. Everything applied
// above the watermark is in the tail. A tombstone stays until it is saved, and no copy or page
// could bring back what it erased. With a disk, every change is logged before the lock is let go
// of.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/container_drop.hpp"
#include "protocol/heap_record.hpp"
#include "server/disk/copy_log.hpp"
#include "server/replica/key_log.hpp"
#include "server/replica/shard_snapshots.hpp"
#include "server/replica/standing.hpp"
#include "server/replica/table_map.hpp"
#include "server/store/sealed_lock.hpp"

namespace farheap::server {

struct ContainerWrite {
  protocol::ContainerId container = 0;
  Write write;
};

/// A version that other copies are asked about. It is corrupt, or in a recalled copy's tail.
struct Damage {
  protocol::ContainerId container = 0;
  HashRange hashes;  // Its hash, or if its key is corrupt, its cell.
  protocol::Version version;
  bool is_unread = false;  // The source's drive gave an error for it, which may pass.
};

struct Applied {
  protocol::DataStatus status = protocol::DataStatus::kOk;
  std::int64_t growth_bytes = 0;
  std::int64_t kept_bytes = 0;  // Out of `Room::undo_bytes`.
  /// The watermark has passed much that must be freed one by one. Call `trim_tail` for the rest.
  bool has_tail_to_trim = false;
};

/// What the server can take just now.
struct Room {
  /// A write that would grow the footprint by more than this is refused.
  std::int64_t growth_bytes = INT64_MAX;
  /// False refuses writes to a shard with many tombstones, or with a long tail unless the next
  /// watermark may need them.
  bool for_long_logs = true;
  /// False refuses every write. Watermarks still rise, and so free memory.
  bool for_any = true;
  /// How much may be kept of what unsaved writes replace.
  std::int64_t undo_bytes = 0;
  /// False refuses erasures in a shard that has many tombstones, and cannot forget them yet.
  bool for_tombstones = true;
  /// Every other member has the pulled writes. So, as for an owner's (protocol/seen_note.hpp), what
  /// they replace is kept only within `undo_bytes`.
  bool is_seen_by_all = false;
  /// A write that replaces a stub is refused if it would take more memory than this.
  std::int64_t memory_bytes = INT64_MAX;
};

/// How far a copy that is set aside has taken back the writes above the cutoff.
enum class Rollback : std::uint8_t {
  kNone,
  kWhole,
  kWithStandIns,  // Some keys' earlier values were not kept, and read as corrupt.
};

class ShardCopy {
 public:
  /// What a writer believes. It must match exactly.
  struct Epochs {
    protocol::Epoch owner = 0;
    protocol::Epoch shard = 0;
  };

  struct Progress {
    protocol::Version saved;
    protocol::Version newest;
    /// Changes whenever the copy is emptied, or its fill or its recall starts over or ends.
    std::uint64_t generation = 0;
    protocol::Epoch epoch = 0;
    /// An owner sent a watermark in this shard epoch, so `saved` covers the earlier ones.
    protocol::Epoch word_in = 0;
    protocol::SaveDate date;
    protocol::Epoch first_owner_in_view = 0;
    /// Set once this generation's fill is done: it took the span back to that epoch.
    std::optional<protocol::Epoch> filled_since;
  };

  /// It adds the growth of the write that it last had no room for to `refused_bytes`.
  ShardCopy(Store& store, std::atomic<std::int64_t>& refused_bytes, protocol::HeapId heap,
            protocol::ShardIndex index, HashRange range);

  struct RecordEpochs {
    protocol::Epoch epoch = 0;
    protocol::Epoch previous = 0;     // Of the record before.
    protocol::Epoch owner_epoch = 0;  // Zero if the heap is removed.
    bool may_be_old = false;          // The server may have held the copy before it restarted.
    bool may_be_lost = false;         // And damage may have taken all trace of that.
  };
  /// Follows its part of a new record. Returns the growth.
  std::int64_t adopt(Lane& lane, const protocol::Shard& shard, RecordEpochs record,
                     protocol::ServerId self);

  /// For a copy that is released. Returns the growth.
  std::int64_t erase(Lane& lane);

  /// Null unless this is a complete member.
  const TableMap* readable() const { return readable_.load(std::memory_order_acquire); }
  /// Starts to fetch the table that a read most likely wants, without waiting for `readable()`.
  void prefetch_largest_table() const {
    prefetch_for_read(largest_table_.load(std::memory_order_relaxed));
  }
  /// Null unless this is a member or ousted.
  const TableMap* held() const { return held_.load(std::memory_order_acquire); }
  /// It counts those that an unsaved drop has emptied.
  std::optional<protocol::ContainerId> first_container_from(protocol::ContainerId container);
  std::uint64_t bytes() const { return bytes_.load(std::memory_order_relaxed); }
  const HashRange& range() const { return range_; }
  Progress progress();
  /// `kNone` unless the record has this copy set aside or recalled.
  Rollback rollback() const { return rollback_; }

  // These five are in shard_recall.cpp.
  /// The last owner epoch that would find no unsaved write of an earlier one here.
  protocol::Epoch level_through();
  /// Whether it is recalled, and that is before the present owner's.
  bool must_level_itself();
  std::deque<Damage> list_tail(Lane& lane);
  /// Takes a complete member's state of the write's key instead, unless that is as new. `theirs`
  /// are the member's versions for that hash. `kNotServed` means that it cannot.
  Applied give_up_write(Lane& lane, std::uint64_t generation, const Damage& write,
                        std::span<const ContainerWrite> theirs);
  void note_tail_compared(std::uint64_t generation);

  Standing standing() const { return standing_; }
  /// Whether it is missing only because its checkpoint did not load at this start.
  bool is_unloaded();
  /// It is `kRestored`, and the other holders' word has not sufficed.
  bool cannot_pass() const { return cannot_pass_; }
  void set_cannot_pass(bool cannot_pass) { cannot_pass_ = cannot_pass; }
  // These eight are in shard_check.cpp.
  protocol::CopyState state();
  /// The last watermark that the owner has sent to it while it was `kRestored`, or zero.
  protocol::Version owners_word();
  void mark_compared(const protocol::Shard& shard, protocol::ServerId self,
                     const protocol::Extent& extent);
  /// A fill has ended, and has taken the span back to that epoch.
  void note_filled(std::uint64_t generation, protocol::Epoch since);
  /// For what a fill is about to pull.
  void date_pages(std::uint64_t generation, const protocol::SaveDate& date);
  /// For a filling member: its watermark when it last held every saved write, or zero.
  protocol::Version whole_through();
  /// This watermark may cover writes that were saved after the copy had been ousted.
  void doubt_watermark(protocol::Version saved);
  /// For `protocol::PullTail`.
  void read_newer(Lane& lane, protocol::Version above, std::optional<std::uint64_t>& cursor,
                  absl::FunctionRef<bool(protocol::ContainerId, const Object&)> take);

  // These six are in shard_snapshots.cpp.
  /// Returns the shard's epoch, or zero if it takes no snapshot.
  protocol::Epoch freeze(SnapshotId id);
  void thaw(SnapshotId id);
  std::optional<ShardSnapshots::TableName> kept_table_after(const ShardSnapshots::TableName& name);
  /// It lasts until the lane quiesces.
  Table* find_kept_table(const ShardSnapshots::TableName& name);
  void end_snapshot(Lane& lane, SnapshotId id);
  SnapshotRead read_snapshot(Lane& lane, SnapshotId id, protocol::ContainerId container,
                             std::optional<std::uint64_t>& cursor, ShardSnapshots::Take take);

  /// Whether it may hold what it pulled before its present fill.
  bool had_other_source() const { return had_other_source_; }

  /// For its `CopyReport`. Zero if there is nothing to say.
  protocol::Epoch idle_since();

  /// Whether the shard is lost, and this copy has refused an erasure under the present record.
  bool is_choked() const { return choked_; }

  void prefetch_for_writing() const { prefetch_bytes(this, sizeof *this); }
  /// Applies part of the owner's stream. It stops at a write that there is no room for. From one
  /// that it could not take back, or from the start if it `is_holding`, it only holds them.
  /// It acknowledges a write without storing it only if `saved` covers it, or a later write of
  /// the same stream has replaced it.
  Applied write(Lane& lane, Epochs epochs, protocol::Version saved,
                std::span<const ContainerWrite> writes, const Room& room, std::uint64_t run_start,
                bool is_holding);
  /// Takes a few microseconds. Returns whether there is more.
  bool trim_tail(Lane& lane);
  /// For protocol/seen_note.hpp.
  void note_seen(Epochs epochs, std::uint64_t number);
  /// For the first write that follows such a note. It is in shard_check.cpp.
  void note_start(Epochs epochs, std::uint64_t number);
  /// No refused write will come again, and no watermark will free what is kept.
  void note_owner_gone();
  /// What is kept until a connected owner's watermark frees it.
  std::int64_t bytes_kept_for_owner();
  /// Whether it holds that write's version of its key, or a newer one.
  bool has_as_new(const ContainerWrite& change);
  /// Merges what a fill has pulled, unless that fill is done or its generation is over.
  /// `kBehind` means that a drop is still being applied, so the page must be pulled again.
  Applied fill(Lane& lane, std::uint64_t generation, protocol::Version saved,
               std::span<const ContainerWrite> writes, const Room& room);
  /// The fill has merged a page with that watermark. No later one has what was erased up to there.
  void end_page(std::uint64_t generation, protocol::Version saved);
  /// To be held while anything but the fill awaits a page, which may be older than the fill's last.
  std::shared_ptr<void> await_other_page();
  /// Whether so much waits for the disk that no page may be begun.
  bool is_backlogged();
  Applied mend(Lane& lane, protocol::Epoch owner_epoch, protocol::Version as_of,
               ContainerWrite sound);

  /// The same as `fill` for a stray of the source's, whose hash is one of its cell.
  Applied fill_stray(Lane& lane, std::uint64_t generation, ContainerWrite stray, const Room& room);
  /// The same for what the source keeps to undo unsaved writes. It changes no current object.
  Applied fill_kept(Lane& lane, std::uint64_t generation, const ContainerWrite& older,
                    const Room& room);
  /// The same for a write that the source has held, so that the next owner levels its key.
  protocol::DataStatus fill_held(std::uint64_t generation, const ContainerWrite& held);
  /// Gives a stray that is not saved the key that the tail has for it. Otherwise it returns the
  /// stray.
  HashedObject restore_unsaved_key(Lane& lane, Table& table, const HashedObject& stray);
  /// Whether it holds that version corrupt.
  bool holds_corrupt(const Damage& damage);
  /// What a complete copy has corrupt that may be the object with this hash.
  std::deque<Damage> find_damage(protocol::ContainerId container, std::uint64_t hash);
  /// Replaces that version, if it is still held corrupt, with another copy's.
  Applied replace_corrupt(Lane& lane, std::uint64_t generation, const Damage& damage,
                          const ContainerWrite& sound);
  /// `theirs` are all the versions in a stray's cell at a complete member whose watermark covers
  /// it. Unless it is one of them, this removes it, and the older objects that are not.
  Applied remove_stray(Lane& lane, std::uint64_t generation, const Damage& damage,
                       const std::set<protocol::Version>& theirs);
  /// Removes that version, if it is corrupt, to make way for a complete member's state.
  Applied remove_corrupt(Lane& lane, std::uint64_t generation, const Damage& damage);

  /// The shard epoch since which this member has taken no write, or zero.
  protocol::Epoch unwritten_since();
  /// For a corrupt write that a copy with every saved one lacks or has replaced. Takes that copy's
  /// object or drop instead, or none, unless a write has come since `idle_epoch`.
  Applied give_up_corrupt(Lane& lane, std::uint64_t generation, const Damage& damage,
                          protocol::Epoch idle_epoch, const ContainerWrite* theirs);
  /// Whether this version can only have been pulled, and so was saved in none of its spans.
  bool has_only_pulled(protocol::Version version);
  /// Goes back to what a corrupt write replaced, if that is known. The write must not have been
  /// saved before `idle_epoch`.
  Applied take_back_unsaved(Lane& lane, std::uint64_t generation, const Damage& damage,
                            protocol::Epoch idle_epoch);
  /// Goes back to what a corrupt write replaced, if the owner's stream has yet to bring that write
  /// here. The caller must have merged all that the source kept of that key.
  Applied take_back_corrupt(Lane& lane, std::uint64_t generation, const Damage& damage);

  /// Offers the tail's objects from `cursor` on until `take` returns false, and updates the cursor.
  /// One whose overwrite is held has that write's version, so that it is levelled.
  using TakeVersion =
      absl::FunctionRef<bool(protocol::ContainerId, const Object&, protocol::Version)>;
  protocol::DataStatus read_tail(Lane& lane, Epochs epochs, std::optional<std::uint64_t>& cursor,
                                 TakeVersion take);

  /// Offers what is kept of these objects' older versions, if none is missing or a stand-in, and
  /// their keys are within `most_bytes`. They last only for the call.
  using Names =
      std::map<protocol::ContainerId, std::map<std::string, protocol::Version, std::less<>>>;
  using TakeObject = absl::FunctionRef<bool(protocol::ContainerId, const Object&)>;
  using Replaced = std::vector<std::pair<protocol::ContainerId, const Object*>>;
  void read_replaced(const Names& names, std::size_t most_bytes,
                     absl::FunctionRef<void(const Replaced&)> take,
                     absl::FunctionRef<void()> serve_reads);
  /// Offers all that is kept, from `cursor` on until `take` returns false, and updates the cursor.
  /// False if some unsaved write has left nothing, not even a stand-in.
  using TakeKept = absl::FunctionRef<bool(const KeyLog::Entry&)>;
  bool read_kept(std::optional<std::uint64_t>& cursor, TakeKept take);
  /// The same for the unsaved writes that it has held.
  void read_held(std::optional<std::uint64_t>& cursor, TakeKept take);
  /// What an unsaved drop took out of use. The table lasts until the lane quiesces.
  struct UnsavedDrop {
    Table* table = nullptr;
    protocol::Version version;
    std::string key;
  };
  UnsavedDrop find_unsaved_drop(protocol::ContainerId container);
  /// A fill has brought unsaved writes up to this one, without what they replaced.
  void note_pulled_without_undo(protocol::Version through);

  /// True for one caller when there are tombstones to forget or tables to sweep. That caller then
  /// calls `keep_up()` until there is no more.
  bool claim_upkeep() {
    return upkeep_due_.load(std::memory_order_relaxed) && upkeep_due_.exchange(false);
  }
  struct Upkeep {
    bool more = false;
    std::uint64_t freed_bytes = 0;
  };
  Upkeep keep_up(Lane& lane);

  // The rest is for a server with a disk, and is in shard_archive.cpp.
  /// Before any other thread has the copy.
  void log_to(Log& log);
  /// Empty if no copy is held. It keeps its tombstones until the end.
  std::optional<CopyLog::Cut> begin_checkpoint();
  /// Returns whether the checkpoint may be used.
  bool end_checkpoint();
  /// Offers the tail's entries as `read_kept` does, and says whether each is held.
  using TakeUnsaved = absl::FunctionRef<bool(const KeyLog::Entry&, bool)>;
  void read_unsaved(std::optional<std::uint64_t>& cursor, TakeUnsaved take);
  void restore_marks(const disk_format::Marks& marks);
  void redo_merge(Lane& lane, const disk_format::Merged& merged,
                  std::span<const ContainerWrite> writes);
  void redo_removal(Lane& lane, const Damage& damage);
  void resume_logging(const disk_format::Adopted& adopted, const protocol::Extent& extent);
  /// It must then adopt its last record again.
  /// Returns the epoch of the last record that a loaded copy has followed.
  std::optional<protocol::Epoch> end_restoring();

 private:
  using Cause = disk_format::Merged::Cause;

  /// A run of writes that is being applied.
  struct Merging {
    std::int64_t undo_bytes = 0;  // What is left of the room for it.
    bool is_fill = false;
    bool force = false;
    Applied applied;
    /// The table that the last write went to stays locked for the next.
    protocol::ContainerId container = 0;
    std::optional<Table::Writer> writer;

    void keep(std::int64_t bytes) {
      undo_bytes -= bytes;
      applied.kept_bytes += bytes;
    }
  };

  /// A drop that is not saved yet.
  struct DroppedTable {
    protocol::Version version;
    protocol::ContainerId container = 0;
    protocol::Version earlier_through;  // Of the container's last drop.
    std::unique_ptr<Table> table;       // Null if it was empty.
    std::string key;
  };

  struct Sweep {
    protocol::ContainerId container = 0;
    protocol::Version through;
    std::uint64_t next_hash = 0;
  };

  protocol::DataStatus check(Epochs epochs) const;
  /// Whether it would leave out one of these writes, though their owner counts only those up to
  /// `saved` as saved.
  bool would_skip_unsaved(protocol::Epoch owner, protocol::Version saved,
                          std::span<const ContainerWrite> writes) const;
  void begin_generation() {
    ++generation_;
    filled_since_.reset();
  }
  std::uint64_t hash_of(protocol::ContainerId container, std::string_view key) const {
    return protocol::key_hash(protocol::container_seed(heap_, container), key);
  }
  Table& table_for(Lane& lane, protocol::ContainerId container, Applied& applied);
  Table& add_table(Lane& lane, protocol::ContainerId container, std::unique_ptr<Table> table,
                   Applied& applied);
  std::unique_ptr<Table> take_table(Lane& lane, protocol::ContainerId container, Applied& applied);
  /// How much the write would grow, if that is more than there is room for, and otherwise zero.
  /// A fill also needs room for whichever version is kept.
  std::int64_t unmet_growth(const ContainerWrite& change, const Room& room, bool is_fill = false);
  /// What the write would be merged with: it may lie in a table that an unsaved drop has taken.
  const Object* find_rival(const ContainerWrite& change);
  void note_refusal(protocol::Version version, std::int64_t bytes);
  void count_growth(std::int64_t bytes, Applied& applied);
  void merge(Lane& lane, const ContainerWrite& change, Merging& merging);
  /// Logs an overwrite, with a copy of the old object, whose value is of that size.
  void keep_copy(const ContainerWrite& change, Object& old, std::size_t value_bytes,
                 Merging& merging);
  /// Logs a write that a table has been offered, and keeps the version that lost if need be.
  void follow_change(Lane& lane, const ContainerWrite& change, const Table::Change& made,
                     Merging& merging);
  bool may_forget() const {
    return !in_checkpoint_ && !saved_tombstones_.empty() && saved_ >= newest_at_sweep_ &&
           (settled_ || may_forget_beside_a_fill());
  }
  bool may_forget_beside_a_fill() const;
  bool needs_upkeep() const { return !sweeps_.empty() || may_forget(); }
  void publish_readable();
  /// Nobody counts any longer on what the disk had, or should have had.
  void end_doubt();
  void offer_upkeep();
  void forget_some(Lane& lane, Applied& applied);
  void prefetch_tombstones() const;
  std::uint64_t discard_all(Lane& lane);
  /// For any change to the tables that `snapshots_` is not told of.
  void end_snapshots(Lane& lane);

  // In shard_archive.cpp.
  /// Of the owner's writes above the watermark, the first so many have been merged.
  void log_run(protocol::Version saved_before, std::int64_t undo_bytes,
               std::span<const ContainerWrite> writes, std::size_t merged_count, bool rest_is_held);
  /// For a change to `extent_` outside `adopt`, `write` and `fill`.
  void log_extent() {
    if (log_) log_->extent_changed();
  }
  /// Logs and merges a write that is no part of a run.
  void merge_alone(Lane& lane, const ContainerWrite& change, Merging& merging);
  protocol::Version newest_drop() const;

  // In shard_check.cpp.
  /// Brings the extent up to a record. A span that `is_new` does not go on from the last.
  void follow_span(const protocol::Shard& shard, protocol::ServerId self, bool is_new);
  void renew_first_word(protocol::Version saved);
  /// For a watermark that comes before any write of this membership.
  void note_word_before_writes();
  protocol::SaveDate save_date() const;

  // In shard_damage.cpp.
  std::vector<HashedObject> list_objects(protocol::ContainerId container, HashRange hashes) const;
  void keep_dropped_stray(Lane& lane, const ContainerWrite& stray, Applied& applied);
  std::optional<HashedObject> find_corrupt(const Damage& damage) const;
  Applied remove_object(Lane& lane, protocol::ContainerId container, const HashedObject& found);
  /// Puts an older state of its key, or none, in the place of `found`.
  Applied put_back(Lane& lane, protocol::ContainerId container, const HashedObject& found,
                   const ContainerWrite* older);
  Applied put_back_replaced(Lane& lane, const Damage& damage);
  const Object* find_replaced(protocol::ContainerId container, const Object& newer) const;

  // In shard_recall.cpp.
  void follow_recall(const protocol::Shard& shard, protocol::Epoch owner_epoch,
                     protocol::ServerId self);

  // In shard_drops.cpp.
  bool was_dropped(const ContainerWrite& change) const;
  void apply_drop(Lane& lane, const protocol::ContainerDrop& drop, const Write& write,
                  Merging& merging);
  void forget_drop(const protocol::ContainerDrop& drop);
  Table* find_table(const Sweep& sweep);
  void sweep_some(Lane& lane, Applied& applied);

  // In shard_watermark.cpp.
  void raise_watermark(Lane& lane, protocol::Version saved);
  /// The same, but it leaves the tail alone. Returns whether the watermark rose.
  bool set_watermark(Lane& lane, protocol::Version saved);
  bool trim_tail_locked(Lane& lane);

  // In shard_undo.cpp.
  /// Whether there is room to keep such an object until the write that replaced it is saved.
  static bool may_keep(std::size_t key_bytes, std::size_t value_bytes, Merging& merging);
  /// Whether the write would leave a stand-in, and some member may not have seen it.
  bool must_hold(const ContainerWrite& change, const Merging& merging);
  void hold_write(const ContainerWrite& change);
  /// For an object that enters (1) or leaves (-1) the tail's entries.
  void count_kept(const Object& object, std::int64_t sign) {
    count_kept(sign * static_cast<std::int64_t>(object.footprint()));
  }
  void count_kept(std::int64_t bytes) {
    kept_bytes_ += bytes;
    if (!has_owner_) store_.count_as_discarded(bytes);
  }
  void set_has_owner(bool has_owner);
  /// Returns the object, or retires it and returns its stand-in.
  Object* keep_replaced(Lane& lane, std::uint64_t hash, Object& old, Merging& merging);
  /// For a write that has arrived after a newer one that is not saved.
  void keep_late_write(Lane& lane, const ContainerWrite& change, protocol::Version winner,
                       Merging& merging);
  /// The unsaved drop that has erased this write, if any.
  DroppedTable* find_drop_of(const ContainerWrite& change);
  Table& table_of(DroppedTable& dropped);
  /// Merges a write that has arrived after its container's drop into the table that the drop took.
  void keep_dropped_write(Lane& lane, const ContainerWrite& change, Merging& merging);
  bool can_pass_on_undo(bool with_drops) const;
  /// Takes the table out of use.
  std::unique_ptr<Table> keep_table(Lane& lane, protocol::ContainerId container, Applied& applied);
  std::unique_ptr<Table> reclaim_table(DroppedTable& dropped);
  void free_dropped_tables(Lane& lane, protocol::Version through);
  void free_all_kept(Lane& lane);
  /// The cutoff, if the record calls a copy from the disk rolled back, and the disk never heard so.
  std::optional<protocol::Version> find_missed_rollback(const protocol::Shard& shard,
                                                        protocol::ServerId self);
  void follow_set_aside(Lane& lane, const protocol::Shard& shard, protocol::ServerId self,
                        Applied& applied);
  void restore_tables(Lane& lane, protocol::Version cutoff, Applied& applied);
  void restore_objects(Lane& lane, protocol::Version cutoff, Applied& applied);

  std::atomic<const TableMap*> readable_{nullptr};
  std::atomic<const TableMap*> held_{nullptr};
  std::atomic<const void*> largest_table_{this};  // Only a guess, which may have been freed.
  std::unique_ptr<CopyLog> log_;                  // Null with no disk.
  std::unique_ptr<ShardSnapshots> snapshots_;     // Null unless it is readable, and being read.
  Store& store_;
  std::atomic<std::int64_t>& all_refused_bytes_;
  // These three never change, unless the lock corrects them.
  protocol::HeapId heap_;
  protocol::ShardIndex index_;
  HashRange range_;

  alignas(kCacheLineBytes) bool settled_ = false;
  bool may_have_stale_copy_ = true;
  bool lost_ = false;
  bool can_save_ = false;
  bool serves_ = false;  // By the record.
  bool in_checkpoint_ = false;
  bool in_upkeep_ = false;  // Offered or claimed.
  Epochs epochs_;
  std::optional<protocol::Member> member_;
  protocol::Epoch idle_since_ = 0;  // Zero if the owner has used it under the present shard epoch.
  protocol::Epoch unwritten_since_ = 0;  // The same, for writes alone.
  /// The newest write that an owner has sent here during this membership, or zero.
  protocol::Version newest_sent_;
  std::uint64_t generation_ = 0;
  std::optional<protocol::Epoch> filled_since_;
  std::unique_ptr<TableMap> tables_;
  std::uint64_t largest_table_bytes_ = 0;
  protocol::Version saved_;
  protocol::Version newest_;
  protocol::Extent extent_;
  protocol::Epoch word_wanted_in_ = 0;  // Where the span of an ousted twin's disk ends.
  protocol::Version refused_;
  std::int64_t refused_bytes_ = 0;
  std::size_t usual_log_bytes_ = 0;  // Logs beyond this are long.
  KeyLog tail_;
  KeyLog saved_tombstones_;
  /// The newest drop of each container, while its tombstone is kept.
  std::pmr::map<protocol::ContainerId, protocol::Version> dropped_through_;
  std::vector<Sweep> sweeps_;
  std::vector<DroppedTable> dropped_tables_;
  /// The versions that fills have put in the tail's entries, so that none is kept twice.
  std::pmr::set<protocol::Version> kept_by_fills_;
  /// The footprint of the objects in the tail's entries. With no owner, it counts as used.
  std::int64_t kept_bytes_ = 0;
  bool has_owner_ = false;
  /// The writes whose keys were put in the tail before they were applied.
  std::pmr::set<protocol::Version> held_writes_;
  protocol::Version seen_by_all_;
  /// The newest write that cannot be taken back.
  protocol::Version no_undo_through_;
  std::optional<protocol::Version> last_cutoff_;  // By the last record.
  /// The newest that a fill has brought unsaved, without what it replaced.
  protocol::Version pulled_unsaved_through_;
  protocol::Version owners_word_;
  protocol::Epoch earlier_word_in_ = 0;         // `Extent::first_word_in` of an earlier membership.
  protocol::Epoch earliest_held_ = UINT64_MAX;  // By the last record.
  /// A write that is newer than this and `newest_sent_` was only pulled, into none of its spans.
  protocol::Version newest_in_own_spans_;
  /// Writes up to here may keep objects that a late drop has erased. Its tombstone must outlast
  /// them.
  protocol::Version newest_at_sweep_;
  /// Writes up to here may have come from a twin's tail, without what they replaced there.
  protocol::Version newest_compared_;
  protocol::Version whole_through_;
  protocol::Version doubted_watermark_;
  /// No page that is still to be merged has an object whose erasure is up to here.
  protocol::Version pages_clean_through_;
  /// Zero until a fill begins. What a read pulls adds nothing to the span, and so needs no date.
  protocol::SaveDate date_of_pages_;
  bool restored_stand_ins_ = false;
  bool is_recalled_ = false;
  bool has_compared_tail_ = false;

  SealedLock lock_{&heap_};
  std::atomic<bool> choked_{false};
  std::atomic<bool> had_other_source_{false};
  std::atomic<bool> may_be_idle_{false};  // So that a heartbeat need not lock every copy.
  std::atomic<bool> upkeep_due_{false};
  std::atomic<Rollback> rollback_{Rollback::kNone};
  std::atomic<Standing> standing_{Standing::kCurrent};
  std::atomic<bool> cannot_pass_{false};
  std::atomic<int> other_pages_awaited_{0};
  std::atomic<std::uint64_t> bytes_{0};
};

/// The write that would store a kept object again. Its value may lie in `scratch`.
Write write_again(std::uint64_t hash, std::string_view key, const Object& kept,
                  std::string& scratch);

/// The checksum of a stand-in: an object with no value that takes the place, and the version, of
/// one that there was no room to keep. It never matches, so the key reads as lost until it is
/// written.
std::uint32_t stand_in_checksum(std::uint64_t hash);
inline bool is_stand_in(std::uint64_t hash, const Object& object) {
  return object.value_bytes() == 0 && !is_sound(hash, object);
}

}  // namespace farheap::server
