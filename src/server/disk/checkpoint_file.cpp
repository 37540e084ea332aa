#include "server/disk/checkpoint_file.hpp"

#include <spdlog/spdlog.h>

#include <utility>

namespace farheap::server {
namespace {

constexpr std::size_t kCheckpointBatchBytes = std::size_t{512} << 10;

}  // namespace

CheckpointFile::CheckpointFile(Log& log, Log::CopyName copy, const CopyLog::Cut& cut)
    : log_(log),
      name_{copy, cut.last},
      unfinished_name_(name_.file().append(disk_format::kUnfinishedSuffix)),
      born_(cut.born),
      next_in_log_(cut.next),
      batch_(std::make_shared<Batch>(log.salt())) {
  begin(Log::Kind::kCheckpointStart).put(protocol::encode(cut.start));
  batch_->end();
}

Batch& CheckpointFile::begin(Log::Kind kind) {
  batch_->begin({.number = ++last_, .copy = name_.copy, .kind = kind});
  return *batch_;
}

void CheckpointFile::end() {
  batch_->end();
  if (batch_->bytes() >= kCheckpointBatchBytes) write_batch();
}

void CheckpointFile::expect_value(std::size_t bytes) {
  if (bytes < kCheckpointBatchBytes) return;
  log_.count_queued(static_cast<std::int64_t>(bytes));
  counted_bytes_ += static_cast<std::int64_t>(bytes);
}

void CheckpointFile::write_batch() {
  batch_->seal();
  written_bytes_ += batch_->bytes();
  log_.count_queued(std::ssize(batch_->contents()) - std::exchange(counted_bytes_, 0));
  log_.disk().append(unfinished_name_, batch_->contents(),
                     std::bind_front(&CheckpointFile::on_written, shared_from_this(), batch_));
  const std::lock_guard hold(spare_lock_);
  if (spares_.empty()) spares_.push_back(std::make_shared<Batch>(log_.salt()));
  batch_ = std::move(spares_.back());
  spares_.pop_back();
}

void CheckpointFile::on_written(const std::shared_ptr<Batch>& batch, std::error_code error) {
  note(error);
  const std::int64_t bytes = std::ssize(batch->contents());
  if (batch->bytes() <= 2 * kCheckpointBatchBytes) {
    batch->clear();
    const std::lock_guard hold(spare_lock_);
    spares_.push_back(batch);
  }
  log_.count_queued(-bytes);
}

void CheckpointFile::commit(Log::Position through, std::uint64_t footprint_bytes) {
  footprint_bytes_ = footprint_bytes;
  begin(Log::Kind::kCheckpointEnd)
      .put(protocol::encode(disk_format::CheckpointEnd{name_.last, through}));
  batch_->end();
  write_batch();
  log_.disk().sync(unfinished_name_,
                   std::bind_front(&CheckpointFile::on_synced, shared_from_this()));
}

void CheckpointFile::on_synced(std::error_code error) {
  note(error);
  if (failed_) return give_up();
  log_.after_sync([self = shared_from_this()] {
    self->log_.disk().rename(self->unfinished_name_, self->name_.file(),
                             std::bind_front(&CheckpointFile::on_renamed, self));
  });
}

void CheckpointFile::on_renamed(std::error_code error) {
  note(error);
  if (failed_) return give_up();
  log_.end_claim(name_.copy, born_,
                 Log::Checkpoint::of(name_.last, written_bytes_, footprint_bytes_), next_in_log_);
}

void CheckpointFile::give_up() {
  log_.disk().remove(unfinished_name_, [self = shared_from_this()](std::error_code error) {
    self->note(error);
    // The next attempt must not append to what is left of this one.
    if (error) return self->log_.retry_after_rest([self] { self->give_up(); });
    self->log_.end_claim(self->name_.copy);
  });
}

void CheckpointFile::note(std::error_code error) {
  if (!error || failed_.exchange(true)) return;
  spdlog::warn("cannot write the checkpoint {}: {}", name_.file(), error.message());
  log_.rest_from_checkpoints();
}

}  // namespace farheap::server
