#include "containers/cache_recount.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "containers/cache_entry.hpp"
#include "containers/deadlines.hpp"
#include "runtime/heap/open_heap.hpp"

namespace farheap::containers {
namespace {

// With no guess to go by, a cache can therefore pass its capacity by about an eighth.
constexpr std::int64_t kBytesCountedPerByteAdded = 8;
constexpr std::size_t kMostKeysPerStep = 64;
constexpr std::uint64_t kMostBytesPerStep = std::uint64_t{512} << 10;

}  // namespace

CacheRecount::CacheRecount(ObjectSpace space, const std::atomic<std::uint64_t>& last_ticket)
    : space_(std::move(space)),
      last_ticket_(last_ticket),
      skipped_shards_(unwrap(space_).heap().shard_count()) {}

void CacheRecount::start(const Progress& progress) {
  const auto lock = lock_with_deadline(space_, mutex_);
  rest_of_page_ = {};
  walk_.reset();
  next_hash_ = progress.next_hash;
  last_ticket_before_ = progress.last_ticket_before;
  uncounted_bytes_ = progress.uncounted_bytes;
  running_ = true;
}

bool CacheRecount::is_counted(std::string_view key, std::uint64_t ticket) const {
  if (!running_ && !has_met_loss_) return true;
  if (ticket > last_ticket_before_ && ticket <= last_ticket_) return true;
  const std::uint64_t hash = unwrap(space_).hash(key);
  return (!running_ || hash < next_hash_) && !skipped_shards_[unwrap(space_).heap().shard_of(hash)];
}

void CacheRecount::note_gone(std::uint64_t charge) {
  std::uint64_t left = uncounted_bytes_;
  while (!uncounted_bytes_.compare_exchange_weak(left, left - std::min(left, charge))) {
  }
}

void CacheRecount::note_added(std::uint64_t bytes) {
  if (running_) bytes_due_ += static_cast<std::int64_t>(bytes) * kBytesCountedPerByteAdded;
}

bool CacheRecount::step(Count count, Other other) {
  if (!running_) return false;
  const auto lock = lock_with_deadline(space_, mutex_);
  if (!running_) return true;
  if (!walk_) walk_.emplace(unwrap(space_), next_hash_);
  if (rest_of_page_.empty() && walk_->has_more()) turn_page();
  const std::size_t keys =
      std::clamp<std::size_t>(kMostBytesPerStep / usual_charge_, 1, kMostKeysPerStep);
  prefetch(rest_of_page_.first(std::min(2 * keys, rest_of_page_.size())));
  for (std::size_t passed = 0; passed < keys && !rest_of_page_.empty(); ++passed) {
    std::size_t same = 1;
    while (same < rest_of_page_.size() && rest_of_page_[same].hash == rest_of_page_[0].hash) ++same;
    pass(rest_of_page_.first(same), count, other);
    rest_of_page_ = rest_of_page_.subspan(same);
  }
  if (rest_of_page_.empty() && !walk_->has_more()) {
    running_ = false;
    walk_.reset();
  }
  return true;
}

void CacheRecount::turn_page() try { rest_of_page_ = walk_->next_page(); } catch (const DataLost&) {
  has_met_loss_ = true;
  skipped_shards_[walk_->skip_shard()] = true;
}

void CacheRecount::prefetch(std::span<const Key> keys) const {
  absl::InlinedVector<std::string_view, 2 * kMostKeysPerStep> entries;
  for (const Key& key : keys) {
    if (EntryKey::is_entry(key.bytes)) entries.push_back(key.bytes);
  }
  space_.prefetch(entries, Access::kOnce);
}

// All that can fail comes before the first entry is counted.
void CacheRecount::pass(std::span<const Key> same_hash, Count count, Other other) {
  absl::InlinedVector<std::pair<std::string_view, ReadPin>, 1> entries;
  for (const Key& key : same_hash) {
    if (!EntryKey::is_entry(key.bytes)) {
      other(key.bytes);
      continue;
    }
    try {
      ReadPin entry = space_.read(key.bytes, Access::kOnce);
      if (!entry || is_counted(key.bytes, EntryHeader::of(entry.bytes()).ticket)) continue;
      entries.emplace_back(key.bytes, std::move(entry));
    } catch (const DataLost&) {
      has_met_loss_ = true;
    }
  }
  for (const auto& [key, entry] : entries) {
    const std::uint64_t charge = entry_charge(key, entry.bytes().size());
    note_gone(charge);
    count(key, entry.bytes());
    bytes_due_ -= static_cast<std::int64_t>(charge);
    usual_charge_ = (3 * usual_charge_ + charge) / 4;
  }
  const std::uint64_t hash = same_hash.front().hash;
  if (hash == UINT64_MAX) running_ = false;
  next_hash_ = hash + 1;
}

}  // namespace farheap::containers
