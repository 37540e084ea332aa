// How the log gathers entries and syncs them. log_cutting.cpp keeps it short.
#include "server/disk/log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

/// So much is written even if nobody waits for it.
constexpr std::size_t kFullBatchBytes = std::size_t{1} << 20;
constexpr std::uint64_t kMostSegmentBytes = std::uint64_t{4} << 30;
constexpr std::uint64_t kSegmentsPerStored = 16;
constexpr std::uint64_t kSegmentsPerLeast = 4;
constexpr Duration kCensusInterval = 1s;
constexpr Duration kCensusIntervalPerCopy = 1ms;
constexpr Duration kFullDiskPause = 250ms;

}  // namespace

Log::Together::Together(Log* log) : log_(log) {
  if (log_ == nullptr) return;
  const Hold hold(log_->lock_);
  ++log_->together_count_;
}

Log::Together::~Together() {
  if (log_ == nullptr) return;
  Hold hold(log_->lock_);
  --log_->together_count_;
  log_->proceed(std::move(hold));
}

Log::Log(Disk& disk, std::uint32_t salt, std::uint64_t least_bytes,
         std::function<void()> on_progress)
    : disk_(disk),
      salt_(salt),
      least_bytes_(least_bytes),
      on_progress_(std::move(on_progress)),
      mark_(disk),
      gathering_(salt),
      writing_(salt) {}

void Log::open(Contents contents) {
  const Hold hold(lock_);
  contents_ = std::move(contents);
  mark_.open(contents_.marked);
  if (const auto kept = contents_.state.find(kSyncCount); kept != contents_.state.end())
    synced_count_ = count_ = protocol::decode<std::uint64_t>(kept->second).value_or(0);
  for (const Segment& segment : contents_.segments) log_bytes_ += segment.bytes;
  for (const auto& [name, copy] : contents_.copies) {
    checkpoint_bytes_ += copy.checkpoint.bytes;
    excess_bytes_ += copy.checkpoint.excess_bytes;
    if (copy.needs_from != 0) needs_.emplace(copy.needs_from, name);
  }
  start_segment();
}

void Log::keep(Kind kind, protocol::HeapId heap, std::string body) {
  const Hold hold(lock_);
  append_state({kind, heap}, std::move(body));
}

void Log::append_state(StateName name, std::string body) {
  std::string& kept = contents_.state[name];
  if (kept == body) return;
  kept = std::move(body);
  append({name.second}, 0, name.first, [&](Batch& batch) { batch.put(kept); });
}

void Log::count_syncs_from(std::uint64_t least) {
  const Hold hold(lock_);
  counts_syncs_ = true;
  if (count_ >= least) return;
  count_ = least;
  append_state(kSyncCount, protocol::encode(count_));
}

void Log::forget(protocol::HeapId heap) {
  const Hold hold(lock_);
  for (const Kind kind : {Kind::kRecord, Kind::kNotice}) contents_.state.erase({kind, heap});
}

Log::Copy& Log::start(CopyName name) {
  const Hold hold(lock_);
  FARHEAP_CHECK(!contents_.unloaded.contains(name));
  return contents_.copies.try_emplace(name, Copy{.born = contents_.last}).first->second;
}

void Log::add(CopyName name, Copy& copy, Kind kind, bool counts,
              absl::FunctionRef<void(Batch&)> put_body) {
  Hold hold(lock_);
  append(name, copy.last, kind, put_body);
  copy.last = contents_.last;
  if (counts) gathers_change_ = counts_syncs_;
  if (copy.needs_from == 0) set_needs_from(name, copy, copy.last);
  if (gathering_.bytes() >= kFullBatchBytes) proceed(std::move(hold));
}

void Log::end(CopyName name) {
  Hold hold(lock_);
  Copy& copy = contents_.copies.at(name);
  append(name, copy.last, Kind::kEnded, [](Batch& /*batch*/) {});
  set_needs_from(name, copy, 0);
  set_checkpoint(name, copy, {});
  contents_.copies.erase(name);
  proceed(std::move(hold));
}

bool Log::is_unloaded(CopyName name) {
  const Hold hold(lock_);
  return contents_.unloaded.contains(name);
}

void Log::give_up(CopyName name) {
  Hold hold(lock_);
  const auto copy = contents_.unloaded.extract(name);
  if (copy.empty()) return;
  append(name, copy.mapped().last, Kind::kEnded, [](Batch& /*batch*/) {});
  const disk_format::CheckpointName checkpoint{name, copy.mapped().checkpoint.last};
  wanted_ = contents_.last;
  after_sync_.emplace_back(wanted_, [this, file = checkpoint.file()] {
    disk_.rename(file, file + disk_format::kDamagedSuffix, [](std::error_code /*error*/) {});
  });
  for (const Segment& segment : std::exchange(segments_of_unloaded_, {})) spend(segment);
  proceed(std::move(hold));
}

void Log::append(CopyName name, Position previous, Kind kind,
                 absl::FunctionRef<void(Batch&)> put_body) {
  const std::size_t before = gathering_.bytes();
  gathering_.begin({.number = ++contents_.last, .previous = previous, .copy = name, .kind = kind});
  put_body(gathering_);
  gathering_.end();
  last_.store(contents_.last, std::memory_order_release);
  unsynced_bytes_.store(unsynced_bytes_ + gathering_.bytes() - before, std::memory_order_relaxed);
  if (!owes_census_) owes_census_ = true;
}

void Log::append_census() {
  disk_format::Census census;
  census.reserve(contents_.copies.size());
  for (const auto& [name, copy] : contents_.copies) census.push_back({name, copy.last});
  for (const auto& [name, copy] : contents_.unloaded) census.push_back({name, copy.last});
  std::ranges::inplace_merge(census, census.begin() + std::ssize(contents_.copies), {},
                             &disk_format::CountedCopy::copy);
  append({}, 0, Kind::kCensus, [&](Batch& batch) { batch.put(protocol::encode(census)); });
  owes_census_ = false;
  next_census_ = now_ + kCensusInterval + (kCensusIntervalPerCopy * std::ssize(census));
  wanted_ = contents_.last;
}

void Log::start_segment() {
  contents_.segments.push_back({contents_.last + 1});
  for (const auto& kept : contents_.state) {
    append({kept.first.second}, 0, kept.first.first, [&](Batch& batch) { batch.put(kept.second); });
  }
  append_census();
  preamble_bytes_ = gathering_.bytes() + kDiskBlockBytes;
  wants_new_segment_ = false;
}

void Log::sync_through(Position position) {
  Hold hold(lock_);
  wanted_ = std::max(wanted_, position);
  proceed(std::move(hold));
}

void Log::add_padding() {
  const Hold hold(lock_);
  const auto count = contents_.state.find(kSyncCount);
  if (count == contents_.state.end()) return append_census();
  append({kSyncCount.second}, 0, kSyncCount.first, [&](Batch& batch) { batch.put(count->second); });
}

void Log::after_sync(std::function<void()> action) {
  Hold hold(lock_);
  wanted_ = contents_.last;
  after_sync_.emplace_back(wanted_, std::move(action));
  proceed(std::move(hold));
}

void Log::tick(Instant now, std::uint64_t stored_bytes) {
  Hold hold(lock_);
  pace_checkpoints(now - std::exchange(now_, now));
  stored_bytes_ = stored_bytes;
  if (owes_census_ && now >= next_census_ && health_ == Health::kSound) {
    append_census();
    // The census itself is left out, since its loss need cost nothing.
    after_sync_.emplace_back(wanted_, [this, through = wanted_ - 1] { mark_.raise(through); });
  }
  renew_files();
  cut();
  const bool retries = now >= next_retry_ && must_retry_.exchange(false);
  if (retries) next_retry_ = now + kFullDiskPause;
  std::vector<std::function<void()>> rested;
  if (now >= next_checkpoint_) rested.swap(after_rest_);
  proceed(std::move(hold));
  if (retries) write();
  for (const auto& retry : rested) retry();
}

void Log::proceed(Hold hold) {
  const bool writes = !is_writing_ && together_count_ == 0 && !gathering_.empty() &&
                      (wanted_ > synced_ || gathering_.bytes() >= kFullBatchBytes);
  if (writes) {
    is_writing_ = true;
    if (std::exchange(gathers_change_, false)) append_state(kSyncCount, protocol::encode(++count_));
    writing_count_ = count_;
    std::swap(gathering_, writing_);
    writing_.seal();
    Segment& segment = contents_.segments.back();
    writing_to_ = disk_format::segment_file(segment.first);
    writing_through_ = contents_.last;
    segment.bytes += writing_.bytes();
    log_bytes_ += writing_.bytes();
    bytes_since_tick_ += writing_.bytes();
    bytes_since_removal_ += writing_.bytes();
    remove_spent_segment();
    const std::uint64_t full_bytes =
        std::max(stored_bytes_ / kSegmentsPerStored, least_bytes_ / kSegmentsPerLeast);
    if (wants_new_segment_ || segment.bytes >= std::max(std::min(full_bytes, kMostSegmentBytes),
                                                        kSegmentsPerLeast * preamble_bytes_)) {
      start_segment();
    }
  }
  std::vector<std::function<void()>> due;
  for (; !after_sync_.empty() && after_sync_.front().first <= synced_; after_sync_.pop_front()) {
    due.push_back(std::move(after_sync_.front().second));
  }
  hold.unlock();
  if (writes) write();
  for (const auto& action : due) action();
}

void Log::write() {
  disk_.append(writing_to_, writing_.contents(), std::bind_front(&Log::on_written, this));
}

void Log::on_written(std::error_code error) {
  const bool lacks_descriptor =
      error == std::errc::too_many_files_open || error == std::errc::too_many_files_open_in_system;
  const bool is_full =
      lacks_descriptor || error == std::errc::no_space_on_device || error.value() == EDQUOT;
  if (is_full && awaits_room_) {
    if (health_.exchange(Health::kFull) != Health::kFull) {
      spdlog::error("the {} is full: this server only serves reads until there is room",
                    lacks_descriptor ? "table of open files" : "disk");
    }
    must_retry_ = true;
    return on_progress_();
  }
  has_failed_for_room_ = is_full;
  if (error) return fail(error);
  if (health_.exchange(Health::kSound) == Health::kFull) spdlog::info("the disk has room again");
  written_bytes_ += writing_.bytes();
  disk_.sync(writing_to_, std::bind_front(&Log::on_synced, this));
}

void Log::on_synced(std::error_code error) {
  if (error) return fail(error);
  writing_.clear();
  Hold hold(lock_);
  synced_ = writing_through_;
  synced_count_ = writing_count_;
  unsynced_bytes_ = gathering_.bytes();
  is_writing_ = false;
  proceed(std::move(hold));
  on_progress_();
}

// The kernel may have dropped the bytes, and would call the next sync a success. So `is_writing_`
// stays set for good.
void Log::fail(std::error_code error) {
  spdlog::error("the disk has failed ({}): this server only serves reads from now on",
                error.message());
  health_ = Health::kFailed;
  on_progress_();
}

}  // namespace farheap::server
