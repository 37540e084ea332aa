#include "server/flash/record_reader.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace farheap::server {
namespace {

constexpr std::uint64_t kWalkReadBytes = std::uint64_t{32} << 10;
constexpr std::uint8_t kMostReadAttempts = 3;
constexpr Duration kLookInterval = std::chrono::milliseconds(500);
constexpr std::uint32_t kLooksUntilStalled = 2;
constexpr std::uint32_t kLooksUntilFailed = 10;
constexpr std::uint32_t kLooksUntilForgiven = 120;

}  // namespace

RecordReader::RecordReader(FlashSpace& space)
    : space_(space), queue_(space.options().device->open_queue()) {}

RecordReader::Result RecordReader::read(const RecordName& name, Access access,
                                        bool has_failed_before) {
  Read* read = find(name, access);
  // A bad page must not take its neighbours along.
  if (read != nullptr && read->state == State::kFailed && read->range != own_range(name)) {
    if (failed_ranges_.insert(read->range).second) ++errors_;
    access = Access::kAlone;
    read = find(name, access);
  }
  if (read == nullptr || read->state == State::kUnderWay) return {};
  const bool is_first_use = !std::exchange(read->is_used, true);
  const std::optional<FlashValue> value =
      read->state == State::kRead
          ? open_record(bytes_of(*read) + (name.place - read->range.first), name, read->block_use)
          : std::nullopt;
  if (!value && read->attempts < kMostReadAttempts) {
    if (under_way_ == FlashQueue::kMostUnderWay) return {};
    ++errors_;
    start(*read);
    return {};
  }
  if (!value) return give_up(*read, name, has_failed_before);
  // Bytes that linger in the ring say nothing of the drive as it is now.
  if (!std::exchange(read->is_sound, true)) {
    ++sound_reads_;
    space_.note_sound_read();
  }
  const std::uint64_t next = read->range.first + kWalkReadBytes;
  // Reading ahead must not push out the bytes that are being returned.
  const bool has_room = next_position_ - read->position < kBufferBytes / 2;
  if (is_first_use && access == Access::kInWalk && name.value_bytes < kFlashPageBytes && has_room &&
      may_read_ahead() && next < space_.written_end(name.place)) {
    find_or_start(walks_range(next, 0), access);
  }
  return {Status::kLoaded, *value};
}

bool RecordReader::blames_drive(const Read& read, FlashSpace::Place place) {
  // Errors count even between sound reads, since half of a stripe may be dead.
  if (read.state == State::kFailed) {
    looks_since_error_ = 0;
    erring_stretches_.insert(place / kFailedStretchBytes);
    if (erring_stretches_.size() >= kMostFailedStretches) return true;
  }
  // A failed read is made again, so it ends after the sound ones that began with it.
  return read.sound_reads_before == sound_reads_ && space_.note_failed_read(place);
}

RecordReader::Result RecordReader::give_up(const Read& read, const RecordName& name,
                                           bool has_failed_before) {
  if (!has_failed_before && !suspect_ && blames_drive(read, name.place)) {
    erring_stretches_.clear();
    space_.hold(name.place, 1);
    suspect_ = name;
    set_health(std::max(health_, FlashSpace::Health::kFailing));
  }
  failed_ranges_.insert(read.range);
  return {read.state == State::kFailed ? Status::kFailed : Status::kDamaged};
}

RecordReader::Range RecordReader::own_range(const RecordName& name) {
  return {flash_page_start(name.place),
          flash_page_end(name.place + record_bytes(name.value_bytes))};
}

// What a walk needs next is always read, so no walk can starve another.
bool RecordReader::may_read_ahead() const {
  return walk_bytes_under_way_ < kWalkReadBytes || !space_.has_misses(now_);
}

RecordReader::Read* RecordReader::find(const RecordName& name, Access access) {
  const Range own = own_range(name);
  const bool has_neighbours = access == Access::kInWalk && name.value_bytes < kFlashPageBytes;
  return find_or_start(
      has_neighbours ? walks_range(name.place / kWalkReadBytes * kWalkReadBytes, own.second) : own,
      access);
}

// One more page has the whole of a record that starts near the end.
RecordReader::Range RecordReader::walks_range(std::uint64_t start, std::uint64_t least_end) const {
  const std::uint64_t end = start + kWalkReadBytes + kFlashPageBytes;
  return {start, std::max(least_end, std::min(end, space_.written_end(start)))};
}

RecordReader::Read* RecordReader::find_or_start(Range range, Access access) {
  const std::uint64_t block_use = space_.use_of(range.first);
  const auto found = by_range_.find(range);
  if (found != by_range_.end() && found->second->block_use == block_use) return found->second;

  // Walks leave room for single reads, and all leave what has ended time to be used.
  const std::size_t share = access == Access::kInWalk ? 4 : 1;
  const std::size_t bytes = range.second - range.first;
  if (under_way_ >= FlashQueue::kMostUnderWay / share ||
      bytes_under_way_ >= kBufferBytes / 2 / share) {
    return nullptr;
  }
  std::uint64_t position = next_position_;
  if ((position % kBufferBytes) + bytes > kBufferBytes)
    position += kBufferBytes - (position % kBufferBytes);
  if (!make_room(position + bytes)) return nullptr;
  next_position_ = position + bytes;
  Read& read =
      recent_.emplace_back(Read{next_tag_++, range, block_use, position, sound_reads_, access});
  by_range_[range] = &read;
  start(read);
  return &read;
}

bool RecordReader::make_room(std::uint64_t end_position) {
  for (; !recent_.empty() && recent_.front().position + kBufferBytes < end_position;
       recent_.pop_front()) {
    const Read& oldest = recent_.front();
    if (oldest.state == State::kUnderWay) return false;
    const auto found = by_range_.find(oldest.range);
    if (found != by_range_.end() && found->second == &oldest) by_range_.erase(found);
  }
  return true;
}

void RecordReader::start(Read& read) {
  const std::size_t bytes = read.range.second - read.range.first;
  read.state = State::kUnderWay;
  ++read.attempts;
  ++under_way_;
  bytes_under_way_ += bytes;
  if (read.access == Access::kInWalk) walk_bytes_under_way_ += bytes;
  ++reads_;
  read_bytes_ += bytes;
  queue_->add({read.tag, false, read.range.first, {bytes_of(read), bytes}});
}

void RecordReader::end(Read& read, bool succeeded) {
  read.state = succeeded ? State::kRead : State::kFailed;
  --under_way_;
  const std::size_t bytes = read.range.second - read.range.first;
  bytes_under_way_ -= bytes;
  if (read.access == Access::kInWalk) walk_bytes_under_way_ -= bytes;
  ++progress_;
}

void RecordReader::poll() {
  if (!is_busy()) return;
  queue_->poll([this](std::uint64_t tag, bool succeeded) {
    end(recent_.at(tag - recent_.front().tag), succeeded);
  });
  if (!is_busy()) is_stalled_ = false;
}

void RecordReader::tick(Instant now) {
  now_ = now;
  if (now - looked_at_ < kLookInterval) return;
  looked_at_ = now;
  poll();  // The process may have been paused.
  std::uint32_t most_looks = 0;
  for (auto read = recent_.begin(); is_busy() && read != recent_.end(); ++read) {
    if (read->state == State::kUnderWay) most_looks = std::max(most_looks, ++read->looks);
  }
  is_stalled_ = most_looks >= kLooksUntilStalled;
  if (++looks_since_error_ >= kLooksUntilForgiven) erring_stretches_.clear();
  try_suspect();
  if (is_stalled_ || space_.is_failing()) ++progress_;
  for (const Range& range : std::exchange(failed_ranges_, {})) by_range_.erase(range);

  using Health = FlashSpace::Health;
  const Health health = suspect_ ? Health::kFailing : Health::kSound;
  set_health(std::max(most_looks, looks_at_suspect_) >= kLooksUntilFailed ? Health::kFailed
                                                                          : health);
}

// Sound reads of other records do not clear it, since half of a stripe may be dead.
void RecordReader::try_suspect() {
  if (!suspect_) return;
  const RecordName name = *suspect_;
  ++looks_at_suspect_;
  if (read(name, Access::kAlone, /*has_failed_before=*/true).status != Status::kLoaded) return;
  space_.release(name.place, 1);
  suspect_.reset();
  looks_at_suspect_ = 0;
}

void RecordReader::set_health(FlashSpace::Health health) {
  const FlashSpace::Health before = std::exchange(health_, health);
  if (before == health) return;
  space_.change_health(before, health);
  if (health == FlashSpace::Health::kSound) {
    spdlog::info("the drive of flash_file can be read again");
  } else if (health == FlashSpace::Health::kFailed) {
    ++errors_;
    spdlog::error("reads of flash_file {}, so the pool is asked to replace this server's copies",
                  suspect_ ? "fail" : "hang");
  }
}

}  // namespace farheap::server
