#include "server/replica/comparer.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "protocol/published_heap.hpp"
#include "protocol/sealed_heap.hpp"

namespace farheap::server {
namespace {

constexpr Duration kReviewInterval = std::chrono::milliseconds(15);
/// With more, the worker would have no time for the answers, and take the holders for silent.
constexpr std::size_t kMostCopiesInAReview = 2048;
constexpr Duration kLongestAskingPause = std::chrono::milliseconds(250);
constexpr Duration kWantRecordsInterval = std::chrono::seconds(1);
constexpr Duration kSilentHolderRedialledAfter = std::chrono::seconds(1);

}  // namespace

void Comparer::begin(const protocol::Briefing& briefing) {
  const auto is_held = [this](const auto& entry) {
    const std::shared_ptr<HeapCopy> heap = holdings_.find(entry.first);
    return heap && heap->record()->epoch >= entry.second;
  };
  if (!holdings_.is_restarting() || !std::ranges::all_of(briefing.heaps, is_held)) return;
  for (const auto heaps = holdings_.heaps(); const auto& heap : *heaps) {
    const auto briefed = briefing.heaps.find(heap->id());
    const protocol::Epoch epoch = briefed != briefing.heaps.end() ? briefed->second : 0;
    for (protocol::ShardIndex index = 0; index < heap->shard_count(); ++index) {
      if (heap->shard(index).standing() == Standing::kCurrent) continue;
      copies_[{heap->id(), index}] = {heap, epoch};
    }
  }
  holdings_.archive()->check_age(briefing.sync_count, unchecked_heaps());
  // No copy may pass while the server still says that it is restarting.
  if (copies_.size() > kMostCopiesInAReview) list_doubts();
  review();
}

std::set<protocol::HeapId> Comparer::unchecked_heaps() const {
  std::set<protocol::HeapId> heaps;
  for (const auto& [name, copy] : copies_) heaps.insert(heaps.end(), name.first);
  return heaps;
}

void Comparer::waive(const protocol::WaiveCheck& waiver) {
  if (!copies_.empty()) review();
  const auto found = copies_.find({waiver.heap, waiver.shard});
  if (found == copies_.end()) return;
  follow(found->second, waiver.shard, found->second.heap->record());
  std::optional<CopyCheck>& check = found->second.check;
  if (check && check->shard_epoch() == waiver.shard_epoch) check->waive();
}

void Comparer::tick(Instant now) {
  now_ = now;
  if (!wants_ticks() || now < review_at_) return;
  review_at_ = now + kReviewInterval;
  for (auto link = links_.begin(); link != links_.end();) {
    Link& to = link->second;
    const std::uint64_t received = outputs_.received_bytes(to.connection);
    if (std::exchange(to.received_bytes, received) != received) to.active_at = now;
    const bool is_silent = now - to.active_at >= kSilentHolderRedialledAfter;
    if (is_silent) outputs_.close(to.connection);
    link = is_silent ? forget(link) : std::next(link);
  }
  review();
}

void Comparer::review() {
  std::shared_ptr<const protocol::HeapRecord> record;
  auto entry = copies_.lower_bound(next_to_review_);
  for (std::size_t count = 0; entry != copies_.end() && count < kMostCopiesInAReview;
       ++count, ++entry) {
    auto& [name, copy] = *entry;
    const auto [heap, index] = name;
    if (!record || record->heap != heap) record = copy.heap->record();
    follow(copy, index, record);
    copy.is_behind = false;
    if (copy.check) judge(copy, name);
    copy.heap->shard(index).set_cannot_pass(copy.is_old ||
                                            (copy.check && copy.check->has_heard_every_holder()));
  }
  next_to_review_ = entry != copies_.end() ? entry->first : Name{};
  if (entry == copies_.end()) list_doubts();
}

void Comparer::list_doubts() {
  protocol::CopyReports doubts;
  std::set<protocol::HeapId> with_missing_copies;
  for (auto entry = copies_.begin(); entry != copies_.end();) {
    auto& [name, copy] = *entry;
    const auto [heap, index] = name;
    ShardCopy& shard = copy.heap->shard(index);
    const Standing standing = shard.standing();
    if (standing == Standing::kRestored && !copy.is_old) {
      doubts[{heap, index}] = {.is_unchecked = true, .is_behind = copy.is_behind};
    } else if (standing != Standing::kCurrent) {
      const auto record = copy.heap->record();
      const protocol::Epoch since = earliest_held(record->shards[index], holdings_.self());
      doubts[{heap, index}].missing = {.since = since, .may_load = shard.is_unloaded()};
      with_missing_copies.insert(heap);
    }
    entry = standing == Standing::kCurrent ? copies_.erase(entry) : std::next(entry);
  }
  holdings_.archive()->keep_only_as_old(unchecked_heaps());
  if (holdings_.list_doubts(std::move(doubts))) outputs_.report_soon();
  // A heap of which nothing is held is in no heartbeat, so the leader would not see it fall behind.
  if (now_ < want_records_at_) return;
  want_records_at_ = now_ + kWantRecordsInterval;
  for (const protocol::HeapId heap : with_missing_copies)
    outputs_.tell_coordinators(protocol::WantRecord{heap});
}

void Comparer::follow(Copy& copy, protocol::ShardIndex index,
                      std::shared_ptr<const protocol::HeapRecord> record) const {
  ShardCopy& shard = copy.heap->shard(index);
  const auto before = std::exchange(copy.record, std::move(record));
  copy.generation = shard.progress().generation;
  // A copy that the briefing left out waits for the record that ends it, or that adopts its heap.
  if (copy.briefed_in == 0 && before && shard.standing() == Standing::kRestored &&
      copy.record->shards[index].epoch > before->epoch) {
    copy.briefed_in = copy.record->epoch;
  }
  if (shard.standing() != Standing::kRestored || copy.briefed_in == 0 || copy.is_old) {
    copy.check.reset();
  } else if (!copy.check || before->shards[index] != copy.record->shards[index]) {
    copy.check.emplace(copy.record->shards[index], holdings_.self(), shard.state(),
                       copy.briefed_in);
    copy.pulls.clear();
    copy.ask_at = {};
    copy.pause = {};
  }
}

void Comparer::judge(Copy& copy, const Name& name) {
  ShardCopy& shard = copy.heap->shard(name.second);
  const protocol::Shard& copies = copy.record->shards[name.second];
  copy.check->hear_owner(shard.owners_word());
  if (protocol::is_sealed(*copy.record)) {
    copy.check->set_trust(CopyCheck::Trust::kSealed);
  } else if (holdings_.archive()->is_from_old_disk(name.first)) {
    copy.check->set_trust(CopyCheck::Trust::kOld);
  }
  switch (copy.check->verdict()) {
    case CopyCheck::Verdict::kSound:
      pass(copy, name.second);
      return copy.check.reset();
    case CopyCheck::Verdict::kOld:
      FARHEAP_CHECK(copy.check->is_replaceable());
      copy.is_old = true;
      return copy.check.reset();
    case CopyCheck::Verdict::kBehind:
      copy.is_behind = true;
      break;
    case CopyCheck::Verdict::kOpen:
      break;
  }
  if (now_ < copy.ask_at) return;
  copy.pause = std::clamp(2 * copy.pause, kReviewInterval, kLongestAskingPause);
  copy.ask_at = now_ + copy.pause;
  for (const auto& [holder, address] : copy.record->servers) {
    if (holder == holdings_.self() || !copies.holds(holder)) continue;
    copy.check->await(holder);
    if (copy.asked.contains(holder)) continue;
    ask(copy, name, holder, protocol::AskState{name.first, name.second, copies.epoch});
  }
}

void Comparer::pass(const Copy& copy, protocol::ShardIndex index) {
  const CopyCheck& check = copy.check.value();  // NOLINT(bugprone-unchecked-optional-access)
  protocol::Extent extent = check.extent();
  // No owner will send a published heap's last watermark again.
  const protocol::CopyState* twin =
      protocol::is_published(*copy.record) ? check.find_twin_with_later_watermark() : nullptr;
  if (twin != nullptr) {
    // Other copies go by these to tell what the tail no longer has.
    extent.last_saved = twin->extent.last_saved;
    extent.saved_in = twin->extent.saved_in;
    extent.undated_before = twin->extent.undated_before;
    extent.written_in = std::max(extent.written_in, extent.saved_in);
  }
  copy.heap->shard(index).mark_compared(copy.record->shards[index], holdings_.self(), extent);
  if (twin != nullptr) merger_.raise_watermark(copy.heap, index, copy.generation, twin->saved);
}

void Comparer::ask(Copy& copy, const Name& name, protocol::ServerId holder,
                   protocol::DataRequest::Body body) {
  Link& link = links_[holder];
  if (link.connection == 0) {
    link.connection = dial_source(outputs_, holder, *copy.record->address_of(holder));
  }
  if (link.requests.empty()) link.active_at = now_;
  const protocol::DataRequest request{++last_request_, std::move(body)};
  link.requests[request.id] = {name, copy.check->shard_epoch(), AskedPage::of(request)};
  copy.asked.insert(holder);
  outputs_.send(link.connection, protocol::encode(request));
}

bool Comparer::on_frame(ConnectionId connection, std::string_view frame) {
  const auto link = find_link(connection);
  if (link == links_.end()) return false;
  const auto reply = protocol::decode<protocol::DataReply>(frame);
  if (!reply || (reply->id == 0 && !std::holds_alternative<protocol::Welcome>(reply->body))) {
    outputs_.close(connection);
    forget(link);
  } else if (const auto request = link->second.requests.extract(reply->id)) {
    link->second.active_at = now_;
    take_answer(request.mapped(), link->first, reply->body, frame);
  }
  return true;
}

void Comparer::take_answer(const Request& request, protocol::ServerId holder,
                           const protocol::DataReply::Body& answer, std::string_view frame) {
  const auto found = copies_.find(request.name);
  if (found == copies_.end()) return;
  Copy& copy = found->second;
  const auto [heap, index] = request.name;
  ShardCopy& shard = copy.heap->shard(index);
  copy.asked.erase(holder);
  if (!copy.check || shard.progress().epoch != request.shard_epoch ||
      !copy.record->shards[index].holds(holder)) {
    return;
  }
  TailPull& pull = copy.pulls[holder];
  if (const auto* state = std::get_if<protocol::CopyState>(&answer)) {
    const auto was_wanted = copy.check->wanted_tail(holder);
    copy.check->hear(holder, *state);
    const ConnectionId connection = links_.at(holder).connection;
    if (connection != pull.connection || state->saved != pull.saved ||
        state->newest != pull.newest || copy.check->wanted_tail(holder) != was_wanted) {
      pull = {connection, state->saved, state->newest};
    }
  } else {
    std::optional<PageDecoder> page = PageDecoder::open(frame, request.page);
    if (!page || !copy.check->wanted_tail(holder)) return;
    const protocol::Shard& copies = copy.record->shards[index];
    const bool are_the_members = copies.members.size() == 2 &&
                                 copies.find_member(holder) != nullptr &&
                                 copies.find_member(holdings_.self()) != nullptr;
    const protocol::DataStatus status =
        are_the_members ? merger_.merge_twins_tail(copy.heap, index, copy.generation, *page)
                        : merger_.merge(copy.heap, index, copy.generation, *page);
    std::optional<std::uint64_t> next;
    protocol::ContainerId unused = 0;
    if (status != protocol::DataStatus::kOk || !page->finish(next, unused)) return;
    pull.cursor = next.value_or(0);
    if (!next) {
      copy.check->note_pulled(holder);
      return ask(copy, request.name, holder, protocol::AskState{heap, index, request.shard_epoch});
    }
  }
  if (const auto above = copy.check->wanted_tail(holder)) {
    ask(copy, request.name, holder,
        protocol::PullTail{{heap, index, request.shard_epoch}, *above, pull.cursor});
  }
}

bool Comparer::on_close(ConnectionId connection) {
  const auto link = find_link(connection);
  if (link == links_.end()) return false;
  forget(link);
  return true;
}

Comparer::Links::iterator Comparer::find_link(ConnectionId connection) {
  return std::ranges::find_if(
      links_, [&](const auto& entry) { return entry.second.connection == connection; });
}

Comparer::Links::iterator Comparer::forget(Links::iterator link) {
  for (const auto& [id, request] : link->second.requests) {
    const auto copy = copies_.find(request.name);
    if (copy == copies_.end()) continue;
    copy->second.asked.erase(link->first);
    if (auto& check = copy->second.check) check->note_broken_link(link->first);
  }
  return links_.erase(link);
}

}  // namespace farheap::server
