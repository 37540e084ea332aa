// What a shard's copy does for the comparison that follows a restart, its own or another holder's,
// and how it knows what it has missed.
#include <algorithm>
#include <mutex>

#include "protocol/disk_id.hpp"
#include "protocol/returned_copy.hpp"
#include "server/replica/shard_copy.hpp"

namespace farheap::server {

void ShardCopy::follow_span(const protocol::Shard& shard, protocol::ServerId self, bool is_new) {
  protocol::Epoch since = 0;
  protocol::Epoch until = 0;
  for (const protocol::OustedCopy& copy : shard.ousted) {
    if (copy.server != self) continue;
    since = copy.since;
    until = std::max(until, copy.until);
  }
  since = shard.reach(member_ ? member_->since : since,
                      [self](protocol::ServerId id) { return id == self; });
  if (extent_.since == 0 && saved_ > doubted_watermark_) whole_through_ = saved_;
  // Its copies may then differ under a watermark too.
  if (shard.lost || may_be_uneven(shard)) whole_through_ = {};
  if (is_new && since > extent_.since && extent_.written_in >= extent_.since)
    extent_.earlier_newest = std::max(newest_, extent_.through);
  // A release may list only its earlier span. Its watermark is then past writes that it has missed.
  if (!member_ && since < extent_.since) doubted_watermark_ = std::max(doubted_watermark_, saved_);
  extent_.move_start(is_new ? since : std::min(extent_.since, since));
  // An ousted copy lacks what was saved after its span, and a later record may credit it with that.
  extent_.sure_in = member_ ? shard.epoch : std::min(shard.epoch, until);
  const auto twin = std::ranges::find_if(shard.ousted, [self](const protocol::OustedCopy& copy) {
    return copy.server != self && copy.since == 0 && protocol::has_disk(copy.server);
  });
  const bool is_wanted = member_ && member_->complete() && !may_be_uneven(shard) &&
                         twin != shard.ousted.end() && twin->until <= shard.epoch;
  word_wanted_in_ = is_wanted ? twin->until : 0;
}

// A new owner's watermark is beyond the reach of a copy that left before it came. A complete copy
// knows which write was the last.
void ShardCopy::renew_first_word(protocol::Version saved) {
  if (saved.owner_epoch == 0) return;
  extent_.first_word_in = epochs_.shard;
  extent_.first_word = std::min(saved, std::max({saved_, newest_, extent_.through}));
  extent_.set_idle_start(false);
}

// A disk may have forgotten that it was sent writes, and have them from a twin's tail. So this goes
// by what the copy holds.
void ShardCopy::note_word_before_writes() {
  if (newest_ > extent_.first_word) return;
  extent_.first_word_in = epochs_.shard;
  if (newest_ == protocol::Version{} ||
      (unwritten_since_ != 0 && unwritten_since_ <= extent_.since))
    extent_.set_idle_start(extent_.since != 0);
}

// The run that follows logs the change.
void ShardCopy::note_start(Epochs epochs, std::uint64_t number) {
  const std::lock_guard hold(lock_);
  if (check(epochs) == protocol::DataStatus::kOk && standing_ == Standing::kCurrent)
    extent_.note_start({epochs.owner, number});
}

void ShardCopy::note_filled(std::uint64_t generation, protocol::Epoch since) {
  const std::lock_guard hold(lock_);
  if (generation != generation_) return;
  filled_since_ = since;
  extent_.move_start(std::min(extent_.since, since));
  if (since != 0) newest_in_own_spans_ = newest_;
  extent_.earlier_newest = std::max(newest_, extent_.through);
  log_extent();
}

protocol::SaveDate ShardCopy::save_date() const {
  if (saved_ > extent_.last_saved) return {extent_.written_in};
  const bool has_later_writes = extent_.saved_in < extent_.written_in;
  return {extent_.saved_in, has_later_writes ? std::optional(saved_) : std::nullopt,
          extent_.undated_before == 0};
}

void ShardCopy::date_pages(std::uint64_t generation, const protocol::SaveDate& date) {
  const std::lock_guard hold(lock_);
  if (generation == generation_) date_of_pages_ = date;
}

protocol::Version ShardCopy::whole_through() {
  const std::lock_guard hold(lock_);
  return whole_through_;
}

void ShardCopy::doubt_watermark(protocol::Version saved) {
  const std::lock_guard hold(lock_);
  doubted_watermark_ = std::max(doubted_watermark_, saved);
}

protocol::CopyState ShardCopy::state() {
  const std::lock_guard hold(lock_);
  return {extent_, saved_, newest_, standing_ == Standing::kCurrent};
}

protocol::Version ShardCopy::owners_word() {
  const std::lock_guard hold(lock_);
  return owners_word_;
}

void ShardCopy::mark_compared(const protocol::Shard& shard, protocol::ServerId self,
                              const protocol::Extent& extent) {
  const std::lock_guard hold(lock_);
  if (standing_ != Standing::kRestored) return;
  standing_ = Standing::kCurrent;
  extent_ = extent;
  newest_in_own_spans_ = newest_compared_ = newest_;
  follow_span(shard, self, true);
  log_extent();
  // If the disk was old, it has been used in epochs that it has only just heard of.
  idle_since_ = unwritten_since_ = member_ ? epochs_.shard : 0;
  publish_readable();
}

void ShardCopy::read_newer(Lane& lane, protocol::Version above,
                           std::optional<std::uint64_t>& cursor, TakeObject take) {
  const std::lock_guard hold(lock_);
  cursor = tail_.read_from(cursor.value_or(0), [&](const KeyLog::Entry& entry) {
    Table* table = tables_->find(entry.container);
    if (table == nullptr || entry.version <= above) return true;
    const std::uint64_t hash = table->hash_of(entry.key);
    table->restore_key(lane, hash, entry.key, entry.version);
    const Object* object = table->find(hash, entry.key);
    return object == nullptr || object->version() != entry.version ||
           take(entry.container, *object);
  });
}

}  // namespace farheap::server
