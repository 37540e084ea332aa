// One shard's way into the log. The copy calls it under its own lock, so the entries are in the
// order of the changes.
#pragma once

#include <atomic>
#include <span>

#include "server/disk/log.hpp"
#include "server/replica/standing.hpp"

namespace farheap::server {

struct ContainerWrite;

class CopyLog {
 public:
  /// Where a checkpoint begins.
  struct Cut {
    disk_format::CheckpointStart start;
    Log::Position born = 0;
    Log::Position last = 0;  // Of this copy's entries.
    Log::Position next = 0;  // None of its later ones is before this.
  };

  /// `extent` and `standing` are the copy's own.
  CopyLog(Log& log, Log::CopyName name, const protocol::Extent& extent,
          const std::atomic<Standing>& standing)
      : log_(log), name_(name), extent_(extent), standing_(standing) {}
  /// For a copy that has been loaded.
  void resume(disk_format::Adopted adopted);

  protocol::Epoch record_epoch() const { return adopted_.record_epoch; }
  bool is_unloaded() const { return log_.is_unloaded(name_); }
  bool is_backlogged() const { return log_.is_backlogged(); }
  bool has_much_unsynced() const { return log_.has_much_unsynced(); }

  /// The first entry of a copy, and one for each later record.
  void adopted(disk_format::Adopted adopted, bool rolled_back);
  void ended();
  /// The same for a missing copy.
  void given_up() { log_.give_up(name_); }
  void merged(const disk_format::Merged& merged, std::span<const ContainerWrite> writes);
  /// Does nothing if the extent is as it was last logged, which `merged` does too.
  void extent_changed();
  void held(std::span<const ContainerWrite> writes);
  void kept(const ContainerWrite& older);
  void stray(const ContainerWrite& stray);
  void removed(const disk_format::Removed& removed);
  void seen(const disk_format::Seen& seen) { add(Log::Kind::kSeen, protocol::encode(seen)); }
  void pulled_without_undo(protocol::Version through) {
    add(Log::Kind::kPulledWithoutUndo, protocol::encode(through));
  }

  Cut begin_checkpoint(const disk_format::Marks& marks);
  /// Whether every change since then has been a merge by version. Only those can be done again on
  /// a checkpoint that shows some of them.
  bool has_only_merged() const { return has_only_merged_; }

 private:
  disk_format::ExtentChange take_extent_change();
  void add(Log::Kind kind, std::string_view body);
  void add(Log::Kind kind, absl::FunctionRef<void(Batch&)> put_body);

  Log& log_;
  const Log::CopyName name_;
  const protocol::Extent& extent_;
  const std::atomic<Standing>& standing_;
  protocol::Extent logged_extent_;
  Log::Copy* copy_ = nullptr;  // Null while none is held.
  disk_format::Adopted adopted_;
  bool has_only_merged_ = false;
};

}  // namespace farheap::server
