// How a shard's copy is written to a checkpoint, and how it comes back from the disk.
#include <algorithm>
#include <mutex>

#include "server/replica/shard_copy.hpp"

namespace farheap::server {

void ShardCopy::log_to(Log& log) {
  log_ = std::make_unique<CopyLog>(log, Log::CopyName{heap_, index_}, extent_, standing_);
}

void ShardCopy::resume_logging(const disk_format::Adopted& adopted,
                               const protocol::Extent& extent) {
  const std::lock_guard hold(lock_);
  extent_ = extent;
  log_->resume(adopted);
}

void ShardCopy::log_run(protocol::Version saved_before, std::int64_t undo_bytes,
                        std::span<const ContainerWrite> writes, std::size_t merged_count,
                        bool rest_is_held) {
  const auto unsaved = std::ranges::find_if(
      writes, [this](const auto& change) { return change.write.version > saved_; });
  writes = {unsaved, writes.end()};
  if (merged_count != 0 || saved_ != saved_before) {
    log_->merged({Cause::kOwner, saved_, undo_bytes}, writes.first(merged_count));
  }
  if (rest_is_held) log_->held(writes.subspan(merged_count));
  log_->extent_changed();
}

void ShardCopy::merge_alone(Lane& lane, const ContainerWrite& change, Merging& merging) {
  FARHEAP_CHECK(!log_ || change.write.stub == nullptr);
  if (log_) log_->merged({merging.force ? Cause::kForce : Cause::kFill, saved_}, {&change, 1});
  merge(lane, change, merging);
}

std::optional<CopyLog::Cut> ShardCopy::begin_checkpoint() {
  const std::lock_guard hold(lock_);
  if (!tables_) return std::nullopt;
  in_checkpoint_ = true;
  // A checkpoint, like a pull, has just one table for each container.
  const bool leaves_out_table = !can_pass_on_undo(true) && !dropped_tables_.empty();
  return log_->begin_checkpoint(
      {.saved = saved_,
       .newest = newest_,
       .seen_by_all = seen_by_all_,
       .no_undo_through =
           std::max(no_undo_through_, leaves_out_table ? newest_drop() : protocol::Version{}),
       .pulled_unsaved_through = pulled_unsaved_through_,
       .restored_stand_ins = restored_stand_ins_});
}

protocol::Version ShardCopy::newest_drop() const {
  return std::ranges::max_element(dropped_tables_, {}, &DroppedTable::version)->version;
}

bool ShardCopy::end_checkpoint() {
  const std::lock_guard hold(lock_);
  in_checkpoint_ = false;
  offer_upkeep();
  return log_->has_only_merged();
}

void ShardCopy::read_unsaved(std::optional<std::uint64_t>& cursor, TakeUnsaved take) {
  const std::lock_guard hold(lock_);
  cursor = tail_.read_from(cursor.value_or(0), [&](const KeyLog::Entry& entry) {
    return entry.version <= saved_ || take(entry, held_writes_.contains(entry.version));
  });
}

void ShardCopy::restore_marks(const disk_format::Marks& marks) {
  const std::lock_guard hold(lock_);
  if (!tables_) tables_ = std::make_unique<TableMap>(store_.metadata());
  held_ = tables_.get();
  saved_ = marks.saved;
  newest_ = marks.newest;
  seen_by_all_ = marks.seen_by_all;
  no_undo_through_ = marks.no_undo_through;
  pulled_unsaved_through_ = marks.pulled_unsaved_through;
  restored_stand_ins_ = marks.restored_stand_ins;
}

void ShardCopy::redo_merge(Lane& lane, const disk_format::Merged& merged,
                           std::span<const ContainerWrite> writes) {
  const std::lock_guard hold(lock_);
  set_has_owner(true);  // Or every loading thread would count what is kept in one place.
  raise_watermark(lane, merged.saved);
  Merging merging{.undo_bytes = merged.undo_bytes,
                  .is_fill = merged.cause == Cause::kFill,
                  .force = merged.cause == Cause::kForce};
  for (const ContainerWrite& change : writes) merge(lane, change, merging);
  merging.writer.reset();
  while (!sweeps_.empty()) sweep_some(lane, merging.applied);
}

void ShardCopy::redo_removal(Lane& lane, const Damage& damage) {
  const std::lock_guard hold(lock_);
  for (const HashedObject& found : list_objects(damage.container, damage.hashes)) {
    if (found.object->version() != damage.version) continue;
    remove_object(lane, damage.container, found);
    return;
  }
}

bool ShardCopy::is_unloaded() {
  const std::lock_guard hold(lock_);
  return standing_ == Standing::kMissing && log_ && log_->is_unloaded();
}

void ShardCopy::end_doubt() {
  if (standing_ == Standing::kMissing && log_) log_->given_up();
  standing_ = Standing::kCurrent;
}

std::optional<protocol::Epoch> ShardCopy::end_restoring() {
  const std::lock_guard hold(lock_);
  standing_ = tables_ ? Standing::kRestored : Standing::kMissing;
  set_has_owner(false);
  // It may have been used after the last sync.
  idle_since_ = unwritten_since_ = 0;
  // The log does not say which records it adopted while it was unchecked.
  whole_through_ = {};
  had_other_source_ = true;
  newest_in_own_spans_ = newest_;
  if (!tables_) earliest_held_ = UINT64_MAX;
  return tables_ && log_ ? std::optional(log_->record_epoch()) : std::nullopt;
}

}  // namespace farheap::server
