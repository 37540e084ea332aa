#include "server/replica/filler.hpp"

#include <algorithm>

namespace farheap::server {
namespace {

using namespace std::chrono_literals;
using protocol::FillState;

constexpr Duration kStalledAfter = 2s;
// A silent source gets twice as long each time, in case the page is only large and the link slow.
constexpr Duration kMaxPatience = 64s;
constexpr Duration kRetryPause = 20ms;
constexpr Duration kLookInterval = 5ms;

}  // namespace

Filler::Filler(Holdings& holdings, std::size_t worker, Outputs& outputs)
    : holdings_(holdings),
      worker_(worker),
      lane_(holdings.store().lane(worker)),
      outputs_(outputs),
      run_(lane_, outputs) {}

void Filler::tick(Instant now) {
  now_ = now;
  if (const std::uint64_t dealt = holdings_.fills_dealt(); dealt != fills_seen_) {
    fills_seen_ = dealt;
    for (auto& fill : holdings_.take_new_fills(worker_)) {
      waiting_.push_back({.fill = std::move(fill), .patience = kStalledAfter});
    }
  } else if (!busy_ || now < next_look_) {
    return;
  }
  next_look_ = now + kLookInterval;
  std::erase_if(waiting_, [](const Progress& progress) { return progress.fill->ended.load(); });
  busy_ = !waiting_.empty();
  for (Puller& puller : pullers_) {
    if (puller.progress) watch(puller);
    if (!puller.progress) start_next(puller);
    busy_ = busy_ || puller.progress || !waiting_.empty();
  }
}

bool Filler::on_frame(ConnectionId connection, std::string_view frame) {
  Puller* puller = puller_of(connection);
  if (puller == nullptr) return false;
  const auto reply = protocol::decode<protocol::DataReply>(frame);
  if (!puller->progress || (reply && reply->id != puller->request)) return true;
  if (const auto* page = reply ? std::get_if<protocol::ObjectPage>(&reply->body) : nullptr) {
    take_page(*puller, *page);
  } else {
    const auto* refusal = reply ? std::get_if<protocol::Refusal>(&reply->body) : nullptr;
    if (refusal == nullptr || refusal->status != protocol::DataStatus::kBehind) hang_up(*puller);
    put_back(*puller);
  }
  return true;
}

bool Filler::on_close(ConnectionId connection) {
  Puller* puller = puller_of(connection);
  if (puller == nullptr) return false;
  puller->connection = 0;
  if (puller->progress) put_back(*puller);
  return true;
}

Filler::Puller* Filler::puller_of(ConnectionId connection) {
  auto* found = std::ranges::find(pullers_, connection, &Puller::connection);
  return found == pullers_.end() ? nullptr : found;
}

void Filler::watch(Puller& puller) {
  Progress& progress = *puller.progress;
  note_silence(progress);
  if (!progress.fill->ended && now_ - puller.asked_at < progress.patience) return;
  progress.patience = std::min(2 * progress.patience, kMaxPatience);
  // The other fills from this source would each have to wait as long to learn the same.
  for (Progress& other : waiting_) {
    if (!progress.fill->ended && other.fill->member.source == puller.source) {
      other.fill->state = FillState::kStalled;
    }
  }
  hang_up(puller);
  put_back(puller);
}

void Filler::start_next(Puller& puller) {
  // Those with the same source come first, to spare a handshake, and stalled ones last.
  const auto rank = [&](const Progress& progress) {
    if (progress.not_before > now_ || progress.fill->ended) return 3;
    if (progress.fill->state == FillState::kStalled) return 2;
    return puller.connection != 0 && progress.fill->member.source == puller.source ? 0 : 1;
  };
  const auto next = std::ranges::min_element(waiting_, {}, rank);
  if (next == waiting_.end() || rank(*next) == 3) {
    if (waiting_.empty()) hang_up(puller);
    return;
  }
  puller.progress = std::move(*next);
  waiting_.erase(next);
  ask(puller);
}

void Filler::ask(Puller& puller) {
  Progress& progress = *puller.progress;
  Fill& fill = *progress.fill;
  if (!progress.unanswered_since) progress.unanswered_since = now_;
  if (!holdings_.ledger().has_room_to_repair()) {
    put_back(puller);
    return;
  }
  if (puller.source != fill.member.source) hang_up(puller);
  if (puller.connection == 0) {
    puller.source = fill.member.source;
    puller.connection = outputs_.dial(puller.source, fill.source_address);
    outputs_.send(puller.connection, protocol::encode(protocol::DataRequest{
                                         0, protocol::Hello{.server = puller.source}}));
  }
  puller.request = ++last_request_;
  puller.asked_at = now_;
  const protocol::Pull pull{.heap = fill.heap->id(),
                            .shard = fill.shard,
                            .shard_epoch = fill.heap->shard(fill.shard).progress().epoch,
                            .from_container = progress.container,
                            .from_hash = progress.hash};
  outputs_.send(puller.connection, protocol::encode(protocol::DataRequest{puller.request, pull}));
}

void Filler::take_page(Puller& puller, const protocol::ObjectPage& page) {
  Progress& progress = *puller.progress;
  if (!merge(*progress.fill, page)) {
    put_back(puller);
    return;
  }
  progress.unanswered_since.reset();
  progress.fill->state = page.next ? FillState::kRunning : FillState::kDone;
  if (page.next) {
    progress.container = page.next_container;
    progress.hash = *page.next;
    ask(puller);
  } else {
    puller.progress.reset();
    outputs_.report_soon();
    start_next(puller);
  }
}

bool Filler::merge(const Fill& fill, const protocol::ObjectPage& page) {
  std::size_t next = 0;
  // Even an empty page carries the watermark.
  for (bool more = true; more; more = next < page.objects.size()) {
    while (next < page.objects.size() && !run_.full()) {
      if (!run_.add(*fill.heap, fill.shard, write_of(page.objects[next++]))) {
        run_.clear();
        return false;
      }
    }
    const Applied applied =
        fill.heap->shard(fill.shard).fill(lane_, fill.generation, page.saved, run_.prepare());
    run_.clear();
    fill.heap->book_repair(applied.growth_bytes);
    holdings_.counts(worker_).repaired_bytes.add(std::max<std::int64_t>(applied.growth_bytes, 0));
    if (applied.status != protocol::DataStatus::kOk) return false;
    lane_.quiesce();
    outputs_.serve_reads();
  }
  return true;
}

void Filler::note_silence(Progress& progress) const {
  if (now_ - progress.unanswered_since.value_or(now_) >= kStalledAfter) {
    progress.fill->state = FillState::kStalled;
  }
}

void Filler::put_back(Puller& puller) {
  Progress& progress = *puller.progress;
  note_silence(progress);
  progress.not_before = now_ + kRetryPause;
  waiting_.push_back(std::move(progress));
  puller.progress.reset();
}

void Filler::hang_up(Puller& puller) {
  if (puller.connection != 0) outputs_.close(puller.connection);
  puller.connection = 0;
}

}  // namespace farheap::server
