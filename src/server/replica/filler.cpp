#include "server/replica/filler.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace farheap::server {
namespace {

using namespace std::chrono_literals;
using protocol::FillState;

constexpr std::ptrdiff_t kMaxPages = 4;
// So that one silent source cannot hold every place.
constexpr std::ptrdiff_t kMaxPagesFromOneSource = 2;

constexpr Duration kTickInterval = 4ms;
// A page takes a worker 1 to 3 ms, so even the busiest gives a repair about a tenth of its time.
constexpr Duration kLongestRest = 20ms;
// At this pace a repair does not show in the reads' tail (journal/failure-at-peak.md).
constexpr Duration kGentleRest = 6ms;
// A worker goes faster if it would take longer than this to pull as much as its server stores.
constexpr Duration kLongestGentleRepair = 45s;
constexpr Duration kClaimPause = 200us;
constexpr Duration kRetryPause = 20ms;
constexpr Duration kStalledAfter = 2s;
constexpr Duration kUnusedConnectionLife = 500ms;
// More than a handshake or a refusal.
constexpr std::uint64_t kProgressBytes = 16 << 10;
// A silent source gets twice as long each time, in case it is only slow.
constexpr int kMaxDoublings = 5;
// A page that fails for so long, on a drive that gives others, is damaged. A source whose whole
// drive fails refuses instead, and is waited for.
constexpr int kMostRoundsForUnread = 20;
constexpr Duration kUnreadPause = 1s;

protocol::DataRequest::Body next_request(const Fill& fill) {
  protocol::Pull pull{.heap = fill.heap->id(),
                      .shard = fill.shard,
                      .shard_epoch = fill.asked_in,
                      .from_container = fill.ahead ? fill.ahead->container : fill.next_container,
                      .from_hash = fill.ahead ? fill.ahead->hash : fill.next_hash};
  if (fill.damage.empty() && fill.above) return protocol::PullNewer{pull, *fill.above};
  if (fill.damage.empty()) return pull;
  const auto [first, last] = fill.damage.front().hashes;
  pull.from_container = fill.damage.front().container;
  pull.from_hash = fill.twin_next_hash.value_or(first);
  const protocol::PullStretch stretch{pull,
                                      last == UINT64_MAX ? std::nullopt : std::optional(last + 1)};
  if (fill.twins.back().is_unchecked) return protocol::PullUnchecked{stretch};
  return stretch;
}

void follow_epoch(Fill& fill) {
  const protocol::Epoch epoch = fill.heap->shard(fill.shard).progress().epoch;
  const bool is_in_list =
      fill.next_container == protocol::kKeptForUndo || fill.next_container == protocol::kHeldWrites;
  // Such a cursor is the source's own, and the source may have restarted.
  if (std::exchange(fill.asked_in, epoch) != epoch && is_in_list) fill.next_hash = 0;
}

/// It reads the rest of the shard twice, so it is done only for want of room.
bool try_read_ahead(Fill& fill) {
  if (!fill.may_read_ahead || !fill.damage.empty() || fill.next_container == protocol::kKeptForUndo)
    return false;
  fill.may_read_ahead = false;
  fill.ahead = {fill.next_container, fill.next_hash};
  return true;
}

/// The holders that may have what the fill's source lacks, with complete members last.
std::vector<Twin> twins_of(const Fill& fill, protocol::ServerId self) {
  std::vector<Twin> twins;
  const auto record = fill.heap->record();
  if (record->removed) return twins;
  if (fill.rounds_for_unread != 0) return {{fill.member.source, fill.source_address}};
  const protocol::Shard& shard = record->shards[fill.shard];
  for (const auto& [server, address] : record->servers) {
    if (server == self || server == fill.member.source || !shard.holds(server)) continue;
    const protocol::Member* member = shard.find_member(server);
    const bool complete = member != nullptr && member->complete();
    if (fill.levels_tail && !complete) continue;
    // A fill waits for a complete member. A mend goes on to the others, and comes back to it.
    if ((complete && !fill.only_mends) || !fill.silent_twins.contains(server))
      twins.push_back({server, address, complete});
  }
  std::ranges::stable_sort(twins, {}, &Twin::complete);
  return twins;
}

/// The twin may have been emptied or ousted since it was chosen.
bool asks_complete_member(const Fill& fill) {
  const auto record = fill.heap->record();
  if (record->removed || record->shards[fill.shard].epoch != fill.asked_in) return false;
  const protocol::Member* twin = record->shards[fill.shard].find_member(fill.next_server());
  return twin != nullptr && twin->complete();
}

// The record may credit the fill before this server hears of it, and the disk must then bear it
// out.
void note_filled(Fill& fill) {
  const auto record = fill.heap->record();
  if (record->removed) return;
  fill.recorded_since = record->shards[fill.shard].reach_with_source(fill.member);
  fill.heap->shard(fill.shard).note_filled(fill.generation, fill.recorded_since);
}

/// For the first damage, which every twin that answers has failed to mend.
void put_off_or_drop(Fill& fill, PageMerger& merger) {
  if (fill.levels_tail) {
    fill.put_off.push_back(fill.damage.front());
    return fill.damage.pop_front();
  }
  if (fill.damage.front().is_unread && !fill.only_mends) fill.unread.push_back(fill.damage.front());
  if (fill.rounds_for_unread != 0) return fill.damage.pop_front();
  merger.take_back_if_unsaved(fill);
  const auto record = fill.heap->record();
  const auto is_on_record = [&](protocol::ServerId twin) {
    return !record->removed && record->shards[fill.shard].holds(twin);
  };
  if ((fill.awaits_check || std::ranges::any_of(fill.silent_twins, is_on_record)) &&
      fill.heap->shard(fill.shard).holds_corrupt(fill.damage.front())) {
    fill.put_off.push_back(fill.damage.front());
    fill.has_put_off = true;
  }
  fill.damage.pop_front();
  fill.unsaved_in.clear();
}

}  // namespace

Filler::Filler(Holdings& holdings, Outputs& outputs, PageMerger& merger)
    : self_(holdings.self()),
      ledger_(holdings.ledger()),
      board_(holdings.fills()),
      outputs_(outputs),
      merger_(merger) {}

Duration Filler::rest_for(std::size_t page_bytes, std::uint64_t stored_bytes) {
  const auto pages = static_cast<std::int64_t>(stored_bytes / protocol::kPageBytes) + 1;
  const Duration for_full_page = std::min(kGentleRest, kLongestGentleRepair / pages);
  return for_full_page * static_cast<std::int64_t>(std::min(page_bytes, protocol::kPageBytes)) /
         static_cast<std::int64_t>(protocol::kPageBytes);
}

void Filler::tick(Instant now) {
  now_ = now;
  if (!wants_ticks() || now < next_tick_) return;
  next_tick_ = now + kTickInterval;
  for (auto next = pullers_.begin(); next != pullers_.end();) {
    const auto puller = next++;
    if (!should_hang_up(*puller)) continue;
    outputs_.close(puller->connection);
    forget(puller);
  }
  pull_next();
}

bool Filler::use_idle_time() {
  if (!board_.any() || now_ < next_claim_) return false;
  if (pull_next()) return true;
  next_claim_ = now_ + kClaimPause;
  return false;
}

void Filler::mend(std::shared_ptr<HeapCopy> heap, protocol::ShardIndex shard,
                  std::uint64_t generation, std::deque<Damage> damage) {
  std::shared_ptr<Fill> fill(new Fill{.heap = std::move(heap),
                                      .shard = shard,
                                      .generation = generation,
                                      .only_mends = true,
                                      .pulled_all = true,
                                      .damage = std::move(damage)});
  choose_twins(*fill);
  if (!fill->damage.empty()) board_.add(std::move(fill));
}

bool Filler::pull_next() {
  const auto pages_from = [this](std::optional<protocol::ServerId> source) {
    return std::ranges::count_if(pullers_, [&](const Puller& puller) {
      return puller.fill && puller.source == source.value_or(puller.source);
    });
  };
  const RepairTime time = outputs_.repair_time();
  if (pages_from(std::nullopt) >= (time == RepairTime::kPlenty ? kMaxPages : 1) ||
      (time == RepairTime::kNone && now_ < last_asked_ + kLongestRest) ||
      (now_ < last_asked_ + rest_ && outputs_.is_busy_with_reads())) {
    return false;
  }
  const auto may_ask = [&](protocol::ServerId source) {
    return pages_from(source) < kMaxPagesFromOneSource;
  };
  std::shared_ptr<Fill> fill = board_.claim(may_ask, [&](const Fill& waiting) {
    return waiting.not_before <= now_ &&
           waiting.heap->shard(waiting.shard).standing() == Standing::kCurrent;
  });
  if (!fill) return false;
  if (fill->only_mends && fill->damage.empty()) {
    if (fill->levels_tail && !std::exchange(fill->has_listed_tail, true))
      fill->put_off = merger_.list_tail(*fill);
    go_on(std::move(fill));
    return true;
  }
  if (!fill->unanswered_since) fill->unanswered_since = now_;
  const bool takes_room = !fill->only_mends && !fill->ahead &&
                          !(fill->may_read_ahead && fill->next_container == protocol::kHeldWrites);
  if (takes_room && !ledger_.has_room_to_repair() && !try_read_ahead(*fill)) {
    retry_later(std::move(fill));
    return true;
  }
  follow_epoch(*fill);
  if (!fill->damage.empty()) fill->twins.back().complete = asks_complete_member(*fill);
  const protocol::DataRequest request{++last_pull_, next_request(*fill)};
  Puller& puller = free_puller_for(*fill);
  puller.asked = AskedPage::of(request);
  puller.fill = std::move(fill);
  puller.active_at = last_asked_ = now_;
  puller.received_bytes = outputs_.received_bytes(puller.connection);
  puller.receiving = false;
  outputs_.send(puller.connection, protocol::encode(request));
  return true;
}

Filler::Puller& Filler::free_puller_for(const Fill& fill) {
  const protocol::ServerId source = fill.next_server();
  const auto found = std::ranges::find_if(
      pullers_, [&](const Puller& puller) { return !puller.fill && puller.source == source; });
  if (found != pullers_.end()) return *found;
  const ConnectionId connection = dial_source(
      outputs_, source, fill.damage.empty() ? fill.source_address : fill.twins.back().address);
  return pullers_.emplace_back(Puller{connection, source});
}

bool Filler::on_frame(ConnectionId connection, std::string_view frame) {
  const auto puller = std::ranges::find(pullers_, connection, &Puller::connection);
  if (puller == pullers_.end()) return false;
  if (!puller->fill) return true;
  next_claim_ = {};
  if (std::optional<PageDecoder> page = PageDecoder::open(frame, puller->asked)) {
    rest_ = rest_for(frame.size(), ledger_.server_balance().used_bytes);
    take_page(std::exchange(puller->fill, nullptr), *page);
    return true;
  }
  const auto reply = protocol::decode<protocol::DataReply>(frame);
  if (reply && reply->id != puller->asked.id) return true;
  const auto* refusal = reply ? std::get_if<protocol::Refusal>(&reply->body) : nullptr;
  // An ousted copy may never pass.
  if (Fill& fill = *puller->fill; refusal != nullptr &&
                                  refusal->reason == protocol::PullUnchecked::kOffer &&
                                  !fill.damage.empty()) {
    fill.twins.back().is_unchecked = !fill.twins.back().complete;
  }
  if (refusal != nullptr && (refusal->status == protocol::DataStatus::kBehind ||
                             refusal->status == protocol::DataStatus::kStale ||
                             refusal->status == protocol::DataStatus::kNoSpace)) {
    retry_later(std::exchange(puller->fill, nullptr));
  } else {
    outputs_.close(connection);
    forget(puller);
  }
  return true;
}

bool Filler::on_close(ConnectionId connection) {
  const auto puller = std::ranges::find(pullers_, connection, &Puller::connection);
  if (puller == pullers_.end()) return false;
  forget(puller);
  return true;
}

void Filler::take_page(std::shared_ptr<Fill> fill, PageDecoder& page) {
  if (fill->levels_tail) return level_write(std::move(fill), page);
  if (!fill->damage.empty()) return take_twins_page(std::move(fill), page);
  if (fill->next_container == protocol::kHeldWrites) return take_held_page(std::move(fill), page);
  ShardCopy& copy = fill->heap->shard(fill->shard);
  if (!fill->above) copy.doubt_watermark(page.saved());
  if (fill->ahead) return take_tombstones(std::move(fill), page);
  const bool is_kept = fill->next_container == protocol::kKeptForUndo;
  Shortfall shortfall;
  bool has_all = false;
  const protocol::DataStatus status =
      is_kept ? merger_.merge_kept(*fill, page, has_all)
              : merger_.merge(fill->heap, fill->shard, fill->generation, page, &shortfall);
  if (status == protocol::DataStatus::kBehind) fill->unanswered_since.reset();
  std::optional<std::uint64_t> next_hash;
  protocol::ContainerId next_container = 0;
  if (status != protocol::DataStatus::kOk || !page.finish(next_hash, next_container)) {
    return retry_later(std::move(fill));
  }
  merger_.end_page(*fill, page.saved());
  fill->damage = std::move(shortfall.damage);
  if (shortfall.without_undo != protocol::Version{}) {
    std::ranges::copy(fill->damage, std::back_inserter(fill->awaiting_undo));
  }
  fill->without_undo = std::max(fill->without_undo, shortfall.without_undo);
  fill->next_container = next_hash ? next_container : protocol::kKeptForUndo;
  fill->next_hash = next_hash.value_or(0);
  if (is_kept && !has_all) copy.note_pulled_without_undo(fill->without_undo);
  if (is_kept && (!has_all || !next_hash)) {
    if (has_all) {
      merger_.take_back(fill->heap, fill->shard, fill->generation, fill->awaiting_undo);
      std::ranges::copy_if(fill->awaiting_undo, std::back_inserter(fill->damage),
                           [&](const Damage& damage) { return copy.holds_corrupt(damage); });
    }
    fill->awaiting_undo.clear();
    fill->without_undo = {};
  }
  fill->pulled_all =
      fill->next_container == protocol::kKeptForUndo && fill->without_undo <= copy.progress().saved;
  choose_twins(*fill);
  go_on(std::move(fill));
}

void Filler::take_tombstones(std::shared_ptr<Fill> fill, PageDecoder& page) {
  const protocol::DataStatus status = merger_.merge_saved_tombstones(*fill, page);
  if (status == protocol::DataStatus::kBehind) fill->unanswered_since.reset();
  std::optional<std::uint64_t> next_hash;
  protocol::ContainerId next_container = 0;
  if (status != protocol::DataStatus::kOk || !page.finish(next_hash, next_container)) {
    return retry_later(std::move(fill));
  }
  fill->ahead.reset();
  if (next_hash) fill->ahead = {next_container, *next_hash};
  go_on(std::move(fill));
}

void Filler::take_held_page(std::shared_ptr<Fill> fill, PageDecoder& page) {
  std::optional<std::uint64_t> next_hash;
  protocol::ContainerId next_container = 0;
  if (merger_.merge_held(*fill, page) != protocol::DataStatus::kOk ||
      !page.finish(next_hash, next_container)) {
    return retry_later(std::move(fill));
  }
  if (!next_hash) {
    ShardCopy& copy = fill->heap->shard(fill->shard);
    const auto date = protocol::PullNewer::date_in(next_container, page.saved());
    copy.date_pages(fill->generation, date.value_or(protocol::SaveDate{.epoch = UINT64_MAX}));
    if (date) fill->above = copy.whole_through();
    fill->next_container = 0;
    if (fill->may_read_ahead && !ledger_.is_mostly_empty())
      fill->ahead = {protocol::kDropsContainer, 0};
  }
  fill->next_hash = next_hash.value_or(0);
  go_on(std::move(fill));
}

void Filler::take_twins_page(std::shared_ptr<Fill> fill, const PageDecoder& page) {
  std::optional<std::uint64_t> next_hash;
  if (merger_.mend(*fill, page, next_hash) != protocol::DataStatus::kOk) {
    return retry_later(std::move(fill));
  }
  if (!fill->heap->shard(fill->shard).holds_corrupt(fill->damage.front())) {
    fill->damage.pop_front();
    choose_twins(*fill);
  } else if (next_hash) {
    fill->twin_next_hash = next_hash;
  } else {
    next_twin(*fill);
  }
  go_on(std::move(fill));
}

void Filler::level_write(std::shared_ptr<Fill> fill, PageDecoder& page) {
  const protocol::DataStatus status = merger_.level_write(*fill, page);
  if (status == protocol::DataStatus::kOk) {
    fill->damage.pop_front();
    choose_twins(*fill);
  } else {
    fill->not_before = now_ + kRetryPause;
    next_twin(*fill);
  }
  go_on(std::move(fill));
}

void Filler::choose_twins(Fill& fill) const {
  if (fill.damage.empty()) return;
  fill.twin_next_hash.reset();
  fill.unsaved_in.clear();
  fill.awaits_check = false;
  fill.twins = twins_of(fill, self_);
  while (fill.twins.empty() && !fill.damage.empty()) put_off_or_drop(fill, merger_);
}

void Filler::next_twin(Fill& fill) const {
  fill.twin_next_hash.reset();
  fill.twins.pop_back();
  if (!fill.twins.empty()) return;
  put_off_or_drop(fill, merger_);
  choose_twins(fill);
}

void Filler::go_on(std::shared_ptr<Fill> fill) {
  if (fill->only_mends && fill->damage.empty()) {
    fill->damage = std::exchange(fill->put_off, {});
    fill->silent_twins.clear();
    choose_twins(*fill);
  }
  if (fill->pulled_all && fill->damage.empty() && !fill->unread.empty() &&
      fill->rounds_for_unread++ < kMostRoundsForUnread) {
    fill->damage = std::exchange(fill->unread, {});
    fill->not_before = now_ + kUnreadPause;
    choose_twins(*fill);
  }
  if (fill->pulled_all && fill->damage.empty()) {
    if (fill->levels_tail && fill->put_off.empty()) {
      fill->heap->shard(fill->shard).note_tail_compared(fill->generation);
      outputs_.report_soon();
    }
    if (fill->only_mends) return board_.remove(*fill);
    note_filled(*fill);
    fill->state = FillState::kDone;
    outputs_.report_soon();
    return;
  }
  fill->state = FillState::kRunning;
  fill->unanswered_since.reset();
  board_.put_back(std::move(fill));
}

bool Filler::should_hang_up(Puller& puller) {
  const std::uint64_t received = outputs_.received_bytes(puller.connection);
  if (received >= puller.received_bytes + kProgressBytes) {
    puller.received_bytes = received;
    puller.active_at = now_;
    puller.receiving = true;
  }
  const Duration waited = now_ - puller.active_at;
  if (!puller.fill) return waited >= kUnusedConnectionLife;
  Fill& fill = *puller.fill;
  if (fill.ended) return true;
  if (!puller.receiving || waited >= kStalledAfter) note_silence(fill);
  if (waited < kStalledAfter * (1 << fill.timeouts)) return false;
  fill.timeouts = std::min(fill.timeouts + 1, kMaxDoublings);
  board_.mark_stalled(puller.source);
  return true;
}

void Filler::note_silence(Fill& fill) const {
  // A stall is blamed on this server, so a twin's silence is none.
  if (fill.damage.empty() && now_ - fill.unanswered_since.value_or(now_) >= kStalledAfter) {
    fill.state = FillState::kStalled;
  }
}

void Filler::retry_later(std::shared_ptr<Fill> fill) {
  note_silence(*fill);
  fill->not_before = now_ + kRetryPause;
  if (!fill->damage.empty() && now_ - fill->unanswered_since.value_or(now_) >= kStalledAfter) {
    // The record may have changed.
    fill->silent_twins.insert(fill->next_server());
    choose_twins(*fill);
    return go_on(std::move(fill));
  }
  board_.put_back(std::move(fill));
}

void Filler::forget(Pullers::iterator puller) {
  if (puller->fill) retry_later(std::move(puller->fill));
  pullers_.erase(puller);
}

}  // namespace farheap::server
