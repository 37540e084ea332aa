// When the log asks for checkpoints, and which files it then gives up.
//
// Checkpoints start when the log passes three quarters of the stored footprint, counting what the
// checkpoints hold beyond that footprint. So each byte that is saved is written about 2.3 times,
// and the files hold about twice the stored bytes at most.
//
// Files are seldom read but at a start, so one could rot unseen. Each is therefore replaced once a
// week, from memory, which scrubbing checks.
#include <algorithm>

#include "server/disk/log.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kMostClaims = 32;
/// The segments' own starts must not call for checkpoints.
constexpr std::uint64_t kSparePreambles = 8;
constexpr std::int64_t kLeastBytesPerUs = 16;
constexpr std::int64_t kMostAllowedBytes = std::int64_t{32} << 20;
constexpr Duration kLongestRemovalPause = std::chrono::milliseconds(500);
constexpr Duration kRestAfterFailure = std::chrono::seconds(1);
constexpr Duration kRenewalInterval = std::chrono::days(7);

}  // namespace

std::optional<Log::CopyName> Log::claim_checkpoint() {
  const Hold hold(lock_);
  if (!wants_checkpoint_ || claimed_.size() >= kMostClaims || now_ < next_checkpoint_ ||
      health_ != Health::kSound) {
    return std::nullopt;
  }
  for (const auto& [from, name] : needs_) {
    if (contents_.segments.size() < 2 || from >= contents_.segments[1].first) break;
    if (std::ranges::count(claimed_, name) == 0) return claimed_.emplace_back(name);
  }
  return std::nullopt;
}

void Log::end_claim(CopyName name, Position born, Checkpoint checkpoint, Position from) {
  Hold hold(lock_);
  std::erase(claimed_, name);
  if (checkpoint.last == 0) return;
  const auto found = contents_.copies.find(name);
  if (found != contents_.copies.end() && found->second.born == born) {
    Copy& copy = found->second;
    set_checkpoint(name, copy, checkpoint);
    set_needs_from(name, copy, copy.last > checkpoint.last ? from : 0);
    cut();
  } else {
    remove_after_sync(disk_format::CheckpointName{name, checkpoint.last}.file());
  }
  proceed(std::move(hold));
  on_progress_();
}

std::vector<EntryReader::File> Log::files_of(CopyName name) {
  const Hold hold(lock_);
  std::vector<EntryReader::File> files;
  const auto found = contents_.copies.find(name);
  if (found == contents_.copies.end()) return files;
  if (const Checkpoint& checkpoint = found->second.checkpoint; checkpoint.last != 0)
    files.push_back({disk_format::CheckpointName{name, checkpoint.last}.file(), checkpoint.bytes});
  for (const Segment& segment : contents_.segments) {
    if (segment.first <= std::min(found->second.last, synced()))
      files.push_back({disk_format::segment_file(segment.first), segment.bytes, segment.first});
  }
  return files;
}

void Log::rest_from_checkpoints() {
  const Hold hold(lock_);
  next_checkpoint_ = now_ + kRestAfterFailure;
}

void Log::retry_after_rest(std::function<void()> retry) {
  const Hold hold(lock_);
  next_checkpoint_ = now_ + kRestAfterFailure;
  after_rest_.push_back(std::move(retry));
}

// At full speed, all copies would fall due together, again and again, and each such burst would
// hold up the log's syncs. At this pace they spread out, and one is nearly always being written.
void Log::pace_checkpoints(Duration elapsed) {
  const auto logged_bytes = static_cast<std::int64_t>(std::exchange(bytes_since_tick_, 0));
  const std::int64_t elapsed_us = elapsed / std::chrono::microseconds(1);
  const std::int64_t earned_bytes =
      is_far_behind_ ? INT64_MAX : std::max(logged_bytes * 3 / 2, elapsed_us * kLeastBytesPerUs);
  allowed_bytes_ += std::min(earned_bytes, kMostAllowedBytes - allowed_bytes_);
}

void Log::count_queued(std::int64_t bytes) {
  queued_bytes_ += bytes;
  if (bytes >= 0) {
    allowed_bytes_ -= bytes;
    return;
  }
  written_bytes_ -= bytes;
  on_progress_();
}

std::uint64_t Log::disk_bytes() {
  const Hold hold(lock_);
  std::uint64_t bytes = log_bytes_ + checkpoint_bytes_;
  for (const Segment& segment : spent_segments_) bytes += segment.bytes;
  for (const Segment& segment : segments_of_unloaded_) bytes += segment.bytes;
  for (const auto& [name, copy] : contents_.unloaded) bytes += copy.checkpoint.bytes;
  return bytes;
}

void Log::set_needs_from(CopyName name, Copy& copy, Position from) {
  needs_.erase({copy.needs_from, name});
  copy.needs_from = from;
  if (from != 0) needs_.emplace(from, name);
}

void Log::set_checkpoint(CopyName name, Copy& copy, Checkpoint checkpoint) {
  const Checkpoint old = std::exchange(copy.checkpoint, checkpoint);
  checkpoint_bytes_ += checkpoint.bytes - old.bytes;
  excess_bytes_ += checkpoint.excess_bytes - old.excess_bytes;
  if (old.last != 0) remove_after_sync(disk_format::CheckpointName{name, old.last}.file());
}

// A file that is left over does no harm, and the next start removes it.
void Log::remove_after_sync(std::string file) {
  wanted_ = contents_.last;
  after_sync_.emplace_back(wanted_, [this, file = std::move(file)] {
    disk_.remove(file, [](std::error_code /*error*/) {});
  });
}

// A round of checkpoints may free most of the log at once. Discarding so much would hold up every
// sync on the disk for half a second.
void Log::remove_spent_segment() {
  if (!spent_segments_.empty() &&
      (now_ >= next_removal_ || 2 * bytes_since_removal_ >= spent_segments_.front().bytes)) {
    remove_after_sync(disk_format::segment_file(spent_segments_.front().first));
    spent_segments_.pop_front();
    next_removal_ = now_ + kLongestRemovalPause;
    bytes_since_removal_ = 0;
  }
  has_spent_segments_ = !spent_segments_.empty();
}

void Log::spend(Segment segment) {
  const auto needs_it = [&](const auto& entry) {
    return entry.second.needs_from != 0 && segment.first <= entry.second.last;
  };
  if (std::ranges::any_of(contents_.unloaded, needs_it)) {
    segments_of_unloaded_.push_back(segment);
  } else {
    spent_segments_.push_back(segment);
  }
}

// A checkpoint is named after its copy's last entry, so an idle copy needs one that changes
// nothing. No such copy is being written out.
void Log::renew_files() {
  if (!next_renewal_) next_renewal_ = now_ + kRenewalInterval;
  if (now_ < *next_renewal_ || health_ != Health::kSound) return;
  next_renewal_ = now_ + kRenewalInterval;
  for (auto& [name, copy] : contents_.copies) {
    if (copy.needs_from != 0 || copy.checkpoint.last == 0) continue;
    append(name, copy.last, Kind::kExtent,
           [](Batch& batch) { batch.put(disk_format::ExtentChange().bytes()); });
    copy.last = contents_.last;
    set_needs_from(name, copy, copy.last);
  }
  renewed_through_ = contents_.last;
}

void Log::cut() {
  std::deque<Segment>& segments = contents_.segments;
  while (segments.size() > 1 && (needs_.empty() || needs_.begin()->first >= segments[1].first)) {
    spend(segments.front());
    log_bytes_ -= segments.front().bytes;
    segments.pop_front();
  }
  remove_spent_segment();
  const std::uint64_t whole_bytes = stored_bytes_ + excess_bytes_;
  const std::uint64_t stale_bytes = checkpoint_bytes_ - std::min(checkpoint_bytes_, whole_bytes);
  const std::uint64_t most_bytes =
      (whole_bytes / 4 * 3) + least_bytes_ + (kSparePreambles * preamble_bytes_);
  wants_checkpoint_ =
      log_bytes_ + stale_bytes > most_bytes || segments.front().first <= renewed_through_;
  is_far_behind_ = log_bytes_ + stale_bytes > most_bytes / 4 * 7;
  is_outrunning_ = log_bytes_ > (most_bytes / 4 * 7) + kMostUnsyncedBytes;
  if (wants_checkpoint_ && segments.size() == 1 && !std::exchange(wants_new_segment_, true)) {
    append_census();  // A segment ends with a batch.
  }
}

}  // namespace farheap::server
