#include "server/flash/record_writer.hpp"

#include <chrono>
#include <cstring>
#include <utility>

namespace farheap::server {
namespace {

constexpr std::size_t kUsualFlashBatchBytes = std::size_t{256} << 10;
constexpr std::size_t kGentleFlashBatchBytes = std::size_t{32} << 10;
constexpr std::uint8_t kMostWriteAttempts = 2;
constexpr Duration kLongestFlashWrite = std::chrono::seconds(5);

}  // namespace

RecordWriter::RecordWriter(FlashSpace& space)
    : space_(space), queue_(space.options().device->open_queue()) {}

RecordWriter::Room RecordWriter::make_room(std::size_t value_bytes, bool for_cleaning) {
  const std::size_t bytes = record_bytes(value_bytes);
  const auto fits_block = [&] {
    return block_ && next_place_ + bytes <= *block_ + space_.block_bytes();
  };
  if (is_gathering()) {
    const Batch& batch = batches_.back();
    const std::size_t most_bytes = is_gentle_ ? kGentleFlashBatchBytes : kUsualFlashBatchBytes;
    if (fits_block() && (batch.bytes == 0 || batch.bytes + bytes <= most_bytes))
      return Room::kReady;
    if (is_gentle_ && batches_.size() > 1 && !batches_[batches_.size() - 2].succeeded)
      return Room::kBusy;
    flush();
  }
  if (batches_.size() == kBatches) return Room::kBusy;
  if (!fits_block()) {
    if (block_) space_.close_block(*block_);
    block_ = space_.open_block(for_cleaning);
    if (!block_) return Room::kFull;
    next_place_ = *block_;
  }
  space_.hold(next_place_, 1);
  batches_.push_back({next_tag_++, next_place_});
  return Room::kReady;
}

std::optional<FlashSpace::Place> RecordWriter::add(RecordHead head, std::uint32_t value_bytes,
                                                   protocol::Version version,
                                                   absl::FunctionRef<bool(char*)> copy) {
  Batch& batch = batches_.back();
  char* const record = bytes_of(batch) + batch.bytes;
  if (!copy(record + sizeof head)) return std::nullopt;
  const FlashSpace::Place place = next_place_;
  head.seal = head.seal_for({place, value_bytes, version}, space_.use_of(place));
  std::memcpy(record, &head, sizeof head);
  batch.bytes += record_bytes(value_bytes);
  ++batch.records;
  next_place_ += record_bytes(value_bytes);
  return place;
}

void RecordWriter::flush() {
  if (!is_gathering()) return;
  Batch& batch = batches_.back();
  if (batch.records == 0) {
    space_.release(batch.start, 1);
    batches_.pop_back();
    --next_tag_;
    return;
  }
  batch.bytes = flash_page_end(batch.bytes);
  next_place_ = batch.start + batch.bytes;
  start(batch);
}

void RecordWriter::start(Batch& batch) {
  ++batch.attempts;
  written_bytes_ += batch.bytes;
  queue_->add({batch.tag, true, batch.start, {bytes_of(batch), batch.bytes}});
}

void RecordWriter::poll() {
  if (!is_busy()) return;
  queue_->poll([this](std::uint64_t tag, bool succeeded) {
    Batch& batch = batches_.at(tag - batches_.front().tag);
    if (!succeeded) ++errors_;
    if (!succeeded && batch.attempts < kMostWriteAttempts) return start(batch);
    batch.succeeded = succeeded;
    has_new_failure_ = !succeeded;
    if (succeeded) failing_.reset();
  });
  if (const Batch& oldest = batches_.front(); oldest.succeeded)
    space_.note_written(oldest.start, oldest.start + oldest.bytes);
}

void RecordWriter::tick(Instant now) {
  if (now - watched_since_ >= kLongestFlashWrite) poll();  // The process may have been paused.
  std::optional<std::uint64_t> awaited;
  if (is_busy() && !batches_.front().succeeded) awaited = batches_.front().tag;
  if (std::exchange(watched_tag_, awaited) != awaited || !awaited) watched_since_ = now;
  // Nothing need be written again, so failures that have ceased are forgotten.
  if (failing_ && now - failing_->last >= kLongestFlashWrite) failing_.reset();
  if (std::exchange(has_new_failure_, false)) failing_ = {failing_ ? failing_->first : now, now};
  const bool is_stalled = now - watched_since_ >= kLongestFlashWrite ||
                          (failing_ && failing_->last - failing_->first >= kLongestFlashWrite);
  if (std::exchange(is_stalled_, is_stalled) == is_stalled) return;
  space_.add_stalled_writers(is_stalled ? 1 : -1);
  if (is_stalled) ++errors_;
}

std::optional<RecordWriter::Ended> RecordWriter::ended() const {
  if (batches_.empty()) return std::nullopt;
  const Batch& oldest = batches_.front();
  // Only `poll` says that it is written.
  if (!oldest.succeeded || space_.written_end(oldest.start) < oldest.start + oldest.bytes)
    return std::nullopt;
  return Ended{oldest.records, *oldest.succeeded};
}

void RecordWriter::pop_ended() {
  space_.release(batches_.front().start, 1);
  batches_.pop_front();
}

}  // namespace farheap::server
