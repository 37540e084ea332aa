#include "server/disk/sync_mark.hpp"

#include <algorithm>
#include <functional>
#include <utility>

namespace farheap::server {

void SyncMark::raise(disk_format::Position through) {
  const std::lock_guard hold(mutex_);
  wanted_ = std::max(wanted_, through);
  if (wanted_ == stored_ || std::exchange(is_renaming_, true)) return;
  disk_.rename(disk_format::mark_file(stored_), disk_format::mark_file(wanted_),
               std::bind_front(&SyncMark::on_renamed, this, wanted_));
}

void SyncMark::on_renamed(disk_format::Position through, std::error_code error) {
  std::unique_lock hold(mutex_);
  is_renaming_ = false;
  if (error) return;
  stored_ = through;
  hold.unlock();
  raise(through);
}

}  // namespace farheap::server
