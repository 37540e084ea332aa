#include "server/disk/copy_log.hpp"

#include "server/replica/shard_copy.hpp"

namespace farheap::server {

void CopyLog::resume(disk_format::Adopted adopted) {
  copy_ = &log_.start(name_);
  adopted_ = std::move(adopted);
  logged_extent_ = extent_;
}

void CopyLog::adopted(disk_format::Adopted adopted, bool rolled_back) {
  if (copy_ == nullptr) copy_ = &log_.start(name_);
  adopted_ = std::move(adopted);
  add(Log::Kind::kAdopted, protocol::encode(adopted_));
  extent_changed();
  if (rolled_back) has_only_merged_ = false;
}

void CopyLog::ended() {
  if (std::exchange(copy_, nullptr) != nullptr) log_.end(name_);
  logged_extent_ = {};
  has_only_merged_ = false;
}

void CopyLog::merged(const disk_format::Merged& merged, std::span<const ContainerWrite> writes) {
  add(Log::Kind::kMerged, [&](Batch& batch) {
    batch.put(merged);
    batch.put(take_extent_change().bytes());
    for (const ContainerWrite& change : writes) batch.put(change.container, change.write);
  });
  if (merged.cause == disk_format::Merged::Cause::kForce) has_only_merged_ = false;
}

void CopyLog::extent_changed() {
  if (copy_ != nullptr && extent_ != logged_extent_)
    add(Log::Kind::kExtent, take_extent_change().bytes());
}

disk_format::ExtentChange CopyLog::take_extent_change() {
  return disk_format::ExtentChange(std::exchange(logged_extent_, extent_), extent_);
}

void CopyLog::held(std::span<const ContainerWrite> writes) {
  add(Log::Kind::kHeld, [&](Batch& batch) {
    for (const ContainerWrite& change : writes) {
      batch.put(change.container, {.key = change.write.key, .version = change.write.version});
    }
  });
}

void CopyLog::kept(const ContainerWrite& older) {
  add(Log::Kind::kKept, [&](Batch& batch) { batch.put(older.container, older.write); });
}

void CopyLog::stray(const ContainerWrite& stray) {
  add(Log::Kind::kStray, [&](Batch& batch) {
    batch.put(protocol::encode(stray.write.hash));
    batch.put(stray.container, stray.write);
  });
}

void CopyLog::removed(const disk_format::Removed& removed) {
  add(Log::Kind::kRemoved, protocol::encode(removed));
  has_only_merged_ = false;
}

CopyLog::Cut CopyLog::begin_checkpoint(const disk_format::Marks& marks) {
  has_only_merged_ = true;
  return {{adopted_, marks, logged_extent_}, copy_->born, copy_->last, log_.last() + 1};
}

void CopyLog::add(Log::Kind kind, std::string_view body) {
  if (copy_ != nullptr) add(kind, [&](Batch& batch) { batch.put(body); });
}

void CopyLog::add(Log::Kind kind, absl::FunctionRef<void(Batch&)> put_body) {
  log_.add(name_, *copy_, kind, /*counts=*/standing_ == Standing::kCurrent, put_body);
}

}  // namespace farheap::server
