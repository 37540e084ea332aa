#include "containers/cache/cache_recount.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "containers/cache/cache_entry.hpp"
#include "containers/common/deadlines.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/oversize_object.hpp"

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
      gaps_(unwrap(space_).heap().shard_count()) {}

void CacheRecount::start(const Progress& progress) {
  const auto lock = lock_with_deadline(space_, mutex_);
  rest_of_page_ = {};
  walk_.reset();
  next_hash_ = progress.next_hash;
  last_ticket_before_ = progress.last_ticket_before;
  uncounted_bytes_ = progress.uncounted_bytes;
  for (Gap& gap : gaps_) gap.exists = gap.is_corrupt = false;
  gap_count_ = 0;
  running_ = true;
}

std::optional<protocol::ShardIndex> CacheRecount::returned_gap() const {
  const runtime::LostShards& lost = unwrap(space_).heap().lost_shards();
  for (protocol::ShardIndex shard = 0; shard < gaps_.size(); ++shard) {
    if (gaps_[shard].exists && !gaps_[shard].is_corrupt && !lost.contains(shard)) return shard;
  }
  return std::nullopt;
}

bool CacheRecount::is_counted(std::string_view key, std::uint64_t ticket) const {
  if (!running_ && gap_count_ == 0) return true;
  if (ticket > last_ticket_before_ && ticket <= last_ticket_) return true;
  const std::uint64_t hash = unwrap(space_).hash(key);
  if (running_ && hash >= next_hash_) return false;
  const Gap& gap = gaps_[unwrap(space_).heap().shard_of(hash)];
  return !gap.exists || hash < gap.first_hash;
}

void CacheRecount::note_gone(std::uint64_t charge) {
  std::uint64_t left = uncounted_bytes_;
  while (!uncounted_bytes_.compare_exchange_weak(left, left - std::min(left, charge))) {
  }
}

void CacheRecount::note_added(std::uint64_t bytes) {
  if (running_) bytes_due_ += static_cast<std::int64_t>(bytes) * kBytesCountedPerByteAdded;
}

bool CacheRecount::step(Count count, Other other, EraseOversize erase_oversize) {
  if (!has_work()) return false;
  const auto lock = lock_with_deadline(space_, mutex_);
  if (!has_work()) return true;
  const bool is_first_round = running_;
  if (rest_of_page_.empty()) is_first_round ? turn_page() : turn_page_of_gap();
  const std::size_t keys =
      std::clamp<std::size_t>(kMostBytesPerStep / usual_charge_, 1, kMostKeysPerStep);
  prefetch(rest_of_page_.first(std::min(2 * keys, rest_of_page_.size())));
  for (std::size_t passed = 0; passed < keys && !rest_of_page_.empty(); ++passed) {
    std::size_t same = 1;
    while (same < rest_of_page_.size() && rest_of_page_[same].hash == rest_of_page_[0].hash) ++same;
    pass(rest_of_page_.first(same), count, other, erase_oversize);
    rest_of_page_ = rest_of_page_.subspan(same);
  }
  if (is_first_round && rest_of_page_.empty() && !walk_->has_more()) {
    running_ = false;
    walk_.reset();
  }
  return true;
}

void CacheRecount::turn_page() try {
  if (!walk_) walk_.emplace(unwrap(space_), next_hash_);
  if (walk_->has_more()) rest_of_page_ = walk_->next_page();
} catch (const DataLost&) {
  Gap& gap = gaps_[walk_->shard()];
  gap.first_hash = walk_->from_hash();
  gap.exists = true;
  ++gap_count_;
  walk_->skip_shard();
}

void CacheRecount::turn_page_of_gap() try {
  if (!walk_) {
    const std::optional<protocol::ShardIndex> shard = returned_gap();
    if (!shard) return;
    gap_shard_ = *shard;
    walk_.emplace(unwrap(space_), gap_shard_, gaps_[gap_shard_].first_hash);
  }
  if (walk_->shard() == gap_shard_) {
    rest_of_page_ = walk_->next_page();
    return;
  }
  walk_.reset();
  gaps_[gap_shard_].exists = false;
  --gap_count_;
} catch (const DataLost&) {
  walk_.reset();
  gaps_[gap_shard_].is_corrupt = !unwrap(space_).heap().lost_shards().contains(gap_shard_);
}

void CacheRecount::prefetch(std::span<const Key> keys) const {
  absl::InlinedVector<std::string_view, 2 * kMostKeysPerStep> entries;
  for (const Key& key : keys) {
    if (EntryKey::is_entry(key.bytes)) entries.push_back(key.bytes);
  }
  space_.prefetch(entries, Access::kOnce);
}

// All that can fail comes before the first entry is counted.
void CacheRecount::pass(std::span<const Key> same_hash, Count count, Other other,
                        EraseOversize erase_oversize) {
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
      has_lost_entry_ = true;
    } catch (const runtime::OversizeObject&) {
      if (!erase_oversize(key.bytes)) throw;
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
  if (hash == UINT64_MAX) {
    (running_ ? running_ : gaps_[gap_shard_].exists) = false;
  } else {
    (running_ ? next_hash_ : gaps_[gap_shard_].first_hash) = hash + 1;
  }
}

}  // namespace farheap::containers
