// A checkpoint on its way to the disk. It takes its real name only when it is whole and synced, and
// so is all of the log that it may show. One that is let go of sooner is removed.
#pragma once

#include <memory>
#include <vector>

#include "server/disk/copy_log.hpp"

namespace farheap::server {

class CheckpointFile : public std::enable_shared_from_this<CheckpointFile> {
 public:
  /// Takes over the log's claim of the copy.
  CheckpointFile(Log& log, Log::CopyName copy, const CopyLog::Cut& cut);

  /// Starts an entry, which `end()` ends.
  Batch& begin(Log::Kind kind);
  void end();
  /// A large one counts as queued at once, so that other workers do not copy theirs meanwhile.
  void expect_value(std::size_t bytes);
  std::uint64_t bytes() const { return written_bytes_ + batch_->bytes(); }
  bool has_failed() const { return failed_; }

  // One of these is the last call.
  /// `through` is the end of the log as of the end of the walk.
  void commit(Log::Position through, std::uint64_t footprint_bytes);
  void give_up();

 private:
  void write_batch();
  void on_written(const std::shared_ptr<Batch>& batch, std::error_code error);
  void on_synced(std::error_code error);
  void on_renamed(std::error_code error);
  void note(std::error_code error);

  Log& log_;
  const disk_format::CheckpointName name_;
  const std::string unfinished_name_;
  const Log::Position born_;
  const Log::Position next_in_log_;
  std::shared_ptr<Batch> batch_;
  Log::Position last_ = 0;
  std::uint64_t written_bytes_ = 0;
  std::int64_t counted_bytes_ = 0;  // Of the present batch.
  std::uint64_t footprint_bytes_ = 0;
  std::atomic<bool> failed_{false};
  SpinLock spare_lock_;
  /// No more than were once queued together. A new one would cost the worker 128 page faults.
  std::vector<std::shared_ptr<Batch>> spares_;
};

}  // namespace farheap::server
