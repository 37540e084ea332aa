// A record is its ticket (8 bytes), its key's length (2 bytes) and its key.
#include "containers/cache/eviction_log.hpp"

#include <array>
#include <mutex>
#include <utility>

#include "base/random_id.hpp"
#include "containers/cache/entry_headers.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/deadlines.hpp"
#include "farheap/codec.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/interface/abandoned_calls.hpp"

namespace farheap::containers {
namespace {

constexpr std::size_t kSegmentBytes = kMaxChunkBytes / 2;
constexpr std::size_t kPrefetchBatch = 32;
constexpr std::size_t kTicketBytes = sizeof(std::uint64_t);
constexpr std::size_t kRecordHeaderBytes = kTicketBytes + sizeof(std::uint16_t);
// Where a checkpoint keeps the two local ends.
constexpr std::uint64_t kFrontSegment = UINT64_MAX;
constexpr std::uint64_t kBackSegment = UINT64_MAX - 1;

// Returns the key of the record at `offset`, and moves `offset` past it.
std::string_view next_key(std::string_view records, std::size_t& offset) {
  const std::size_t length =
      Stored<std::uint16_t>::load(records.substr(offset + kTicketBytes, sizeof(std::uint16_t)));
  offset += kRecordHeaderBytes + length;
  return records.substr(offset - length, length);
}

}  // namespace

EvictionLog::EvictionLog(ObjectSpace space, EntryHeaders& headers)
    : space_(std::move(space)), headers_(headers) {}

std::string EvictionLog::segment_key(std::uint64_t segment) const {
  return std::string(1, kKeyPrefix).append(bytes_of(summary_.generation)).append(bytes_of(segment));
}

bool EvictionLog::owns(std::string_view key) const {
  return key.starts_with(kKeyPrefix) && key.substr(1).starts_with(bytes_of(summary_.generation));
}

bool EvictionLog::should_avoid(std::uint64_t segment) const {
  return runtime::should_avoid(unwrap(space_), segment_key(segment));
}

void EvictionLog::start_empty() {
  summary_ = {.generation = random_id()};
  records_ = 0;
  front_.clear();
  back_.clear();
}

void EvictionLog::restore(const Summary& summary) {
  summary_ = summary;
  records_ = summary.records;
  try {
    front_ = space_.read(segment_key(kFrontSegment), Access::kOnce).bytes();
    back_ = space_.read(segment_key(kBackSegment), Access::kOnce).bytes();
  } catch (const DataLost&) {
    forget_all_but_back();
  }
}

// The next owner's recount erases the segments that are left.
void EvictionLog::forget_all_but_back() {
  front_.clear();
  skipped_.clear();
  summary_.first_segment = summary_.end_segment;
  const std::lock_guard lock(back_lock_);
  std::uint64_t records = 0;
  for (std::size_t offset = 0; offset < back_.size(); next_key(back_, offset)) ++records;
  ++losses_;
  records_ = records;
}

std::optional<EvictionLog::Summary> EvictionLog::save() {
  if (losses_ != 0 || !skipped_.empty() || should_avoid(kFrontSegment) ||
      should_avoid(kBackSegment)) {
    return std::nullopt;
  }
  space_.put(segment_key(kFrontSegment), std::string_view(front_).substr(popped_bytes_),
             Access::kOnce);
  space_.put(segment_key(kBackSegment), back_, Access::kOnce);
  summary_.records = size();
  return summary_;
}

std::string EvictionLog::take_back() {
  const std::lock_guard lock(back_lock_);
  back_is_long_.store(false, std::memory_order_relaxed);
  return std::exchange(back_, {});
}

void EvictionLog::make_room() {
  if (!needs_room()) return;
  const auto lock = lock_with_deadline(space_, mutex_);
  if (!needs_room()) return;
  while (should_avoid(summary_.end_segment)) skipped_.insert(summary_.end_segment++);
  const std::string segment = take_back();
  runtime::CallCleanup put_back([&] {
    const std::lock_guard back(back_lock_);
    back_.insert(0, segment);
    back_is_long_.store(true, std::memory_order_relaxed);
  });
  space_.put(segment_key(summary_.end_segment), segment, Access::kOnce);
  put_back.cancel();
  ++summary_.end_segment;
}

void EvictionLog::push(std::uint64_t ticket, std::string_view key) {
  const std::lock_guard lock(back_lock_);
  append(ticket, key);
}

std::uint64_t EvictionLog::push_next(std::atomic<std::uint64_t>& last_ticket,
                                     std::string_view key) {
  const std::lock_guard lock(back_lock_);
  const std::uint64_t ticket = ++last_ticket;
  append(ticket, key);
  return ticket;
}

void EvictionLog::append(std::uint64_t ticket, std::string_view key) {
  back_.append(bytes_of(ticket))
      .append(bytes_of(static_cast<std::uint16_t>(key.size())))
      .append(key);
  records_.store(size() + 1, std::memory_order_relaxed);
  if (back_.size() >= kSegmentBytes) back_is_long_.store(true, std::memory_order_relaxed);
}

std::optional<EvictionLog::Record> EvictionLog::pop(std::uint64_t end_serial) {
  const auto lock = lock_with_deadline(space_, mutex_);
  if (size() == 0 || popped_ >= end_serial) return std::nullopt;
  if (popped_bytes_ == front_.size()) refill_front();
  if (front_.empty()) return std::nullopt;
  if (prefetched_records_ <= kPrefetchBatch) prefetch_entries();
  Record record;
  record.ticket =
      Stored<std::uint64_t>::load(std::string_view(front_).substr(popped_bytes_, kTicketBytes));
  record.key = next_key(front_, popped_bytes_);
  --prefetched_records_;
  const std::lock_guard back(back_lock_);
  records_.store(size() - 1, std::memory_order_relaxed);
  record.serial = in_hand_.emplace_back(popped_++);
  return record;
}

void EvictionLog::finish(const Record& record) {
  const std::lock_guard lock(back_lock_);
  std::erase(in_hand_, record.serial);
}

std::uint64_t EvictionLog::end_serial() const {
  const std::lock_guard lock(back_lock_);
  return popped_ + size();
}

void EvictionLog::wait_for_popped() const {
  std::unique_lock lock(back_lock_);
  const std::uint64_t end = popped_;
  lock.unlock();
  wait_with_deadline(space_, [&] {
    const std::lock_guard back(back_lock_);
    return in_hand_.empty() || in_hand_.front() >= end;
  });
}

// Empty if it is lost.
std::string EvictionLog::take_segment() try {
  if (summary_.first_segment + 1 < summary_.end_segment) {
    const std::string following = segment_key(summary_.first_segment + 1);
    space_.prefetch(std::array{std::string_view(following)});
  }
  const std::string key = segment_key(summary_.first_segment);
  WritePin segment = space_.write(key, Access::kOnce);
  std::string records(segment.view());
  if (!runtime::is_in_lost_shard(unwrap(space_), key)) segment.erase();
  ++summary_.first_segment;
  return records;
} catch (const DataLost&) {
  return {};
}

void EvictionLog::refill_front() {
  while (skipped_.erase(summary_.first_segment) != 0) ++summary_.first_segment;
  const bool is_far = summary_.first_segment != summary_.end_segment;
  front_ = is_far ? take_segment() : "";
  if (is_far && front_.empty()) forget_all_but_back();
  if (front_.empty()) front_ = take_back();
  popped_bytes_ = 0;
  prefetched_bytes_ = 0;
}

void EvictionLog::prefetch_entries() {
  std::array<std::string_view, kPrefetchBatch> keys;
  std::size_t count = 0;
  while (count < keys.size() && prefetched_bytes_ < front_.size()) {
    keys[count++] = next_key(front_, prefetched_bytes_);
  }
  prefetched_records_ += count;
  if (count != 0) headers_.look_ahead({keys.data(), count}, Access::kOnce);
}

}  // namespace farheap::containers
