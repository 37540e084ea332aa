// Keeps, outside the log, how far the log has been synced, so that a restart can tell a damaged end
// from a torn write. It may lag, and never leads. Thread-safe, and it never waits for the disk.
#pragma once

#include <mutex>

#include "server/disk/disk.hpp"
#include "server/disk/format.hpp"

namespace farheap::server {

class SyncMark {
 public:
  explicit SyncMark(Disk& disk) : disk_(disk) {}

  /// For the mark that is on the disk, before any other call.
  void open(disk_format::Position through) { stored_ = wanted_ = through; }
  void raise(disk_format::Position through);

 private:
  void on_renamed(disk_format::Position through, std::error_code error);

  Disk& disk_;
  std::mutex mutex_;
  disk_format::Position stored_ = 0;
  disk_format::Position wanted_ = 0;
  bool is_renaming_ = false;
};

}  // namespace farheap::server
