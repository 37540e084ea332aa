// How a shard's copy frees what it kept for writes, once they are saved.
#include <absl/container/inlined_vector.h>

#include <mutex>
#include <utility>

#include "server/replica/shard_copy.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kRetiredTogether = 32;

}  // namespace

void ShardCopy::raise_watermark(Lane& lane, protocol::Version saved) {
  for (bool more = set_watermark(lane, saved); more;) more = trim_tail_locked(lane);
}

bool ShardCopy::set_watermark(Lane& lane, protocol::Version saved) {
  if (saved <= saved_) return false;
  saved_ = saved;
  if (refused_ <= saved_) note_refusal({}, 0);
  held_writes_.erase(held_writes_.begin(), held_writes_.upper_bound(saved_));
  if (!dropped_tables_.empty()) free_dropped_tables(lane, saved_);
  return true;
}

bool ShardCopy::trim_tail(Lane& lane) {
  const std::lock_guard hold(lock_);
  const bool more = trim_tail_locked(lane);
  tail_.free_if_empty();
  return more;
}

bool ShardCopy::trim_tail_locked(Lane& lane) {
  tail_.prefetch_ends();
  const std::int64_t copies_before = tail_.footprint_of_copies();
  // Fetching the replaced objects before retiring any lets their cache misses overlap.
  absl::InlinedVector<std::pair<Object*, bool>, kRetiredTogether> replaced;
  bool more = tail_.pop_plain(saved_);
  for (std::size_t i = 0; more && i < kRetiredTogether; ++i, more = tail_.pop_plain(saved_)) {
    KeyLog::Entry entry = tail_.front();
    if (Object* object = std::exchange(entry.replaced, nullptr))
      replaced.emplace_back(object, !entry.erased);
    if (entry.erased) saved_tombstones_.push(entry);
    tail_.pop();
  }
  for (const auto& [object, overwritten] : replaced) prefetch_for_write(object);
  PieceFetcher pieces(sizeof(Piece));
  for (const auto& [object, overwritten] : replaced) pieces.add(*object, object->header());
  pieces.fetch();
  for (const auto& [object, overwritten] : replaced) {
    if (!kept_by_fills_.empty()) kept_by_fills_.erase(object->version());
    count_kept(*object, -1);
    object->retire(lane, overwritten);
  }
  count_kept(tail_.footprint_of_copies() - copies_before);
  offer_upkeep();
  return more;
}

}  // namespace farheap::server
