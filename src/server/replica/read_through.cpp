#include "server/replica/read_through.hpp"

#include <algorithm>
#include <utility>

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostAskedOfASource = 256;
constexpr std::size_t kBytesPerWaitingPull = 256;
/// With no byte from it. The owner asks other copies meanwhile.
constexpr Duration kSilentSourceLife = 3s;
constexpr Duration kIdleSourceLife = 1s;
constexpr Duration kPauseAfterFailure = 100ms;

}  // namespace

bool ReadThrough::begin(Request request, const std::shared_ptr<HeapCopy>& heap,
                        protocol::ShardIndex shard, std::vector<Stretch> stretches) {
  // In this order, so that a newer record makes the generation fail its checks.
  const ShardCopy::Progress progress = heap->shard(shard).progress();
  const std::uint64_t generation = progress.generation;
  const auto record = heap->record();
  if (record->removed || heap->shard(shard).standing() != Standing::kCurrent) return false;
  const protocol::Shard& copies = record->shards[shard];
  const protocol::Member* self = copies.find_member(holdings_.self());
  if (self == nullptr || !copies.source_completes(*self)) return false;
  if (progress.filled_since) {
    if (*progress.filled_since != 0) return false;
    request.pulled = {generation};
    ended_.push_back(std::move(request));
    return true;
  }
  const std::string* address = record->address_of(self->source);
  if (address == nullptr) return false;
  // An earlier span or source may have missed the drop of a container.
  if (copies.find_ousted(self->server) != nullptr || heap->shard(shard).had_other_source())
    stretches.push_back({protocol::kDropsContainer});

  Source& source = source_for(self->source, *address);
  auto charge = holdings_.store().budget().try_charge(request.frame.size() +
                                                      (stretches.size() * kBytesPerWaitingPull));
  if (source.connection == 0 || !charge) return false;
  const auto waiting = std::make_shared<Waiting>(Waiting{std::move(request),
                                                         heap,
                                                         shard,
                                                         copies.epoch,
                                                         {generation},
                                                         stretches.size(),
                                                         std::move(*charge)});
  for (const Stretch& stretch : stretches) source.queued.push_back({waiting, stretch});
  ask(source);
  return true;
}

ReadThrough::Source& ReadThrough::source_for(protocol::ServerId server,
                                             const std::string& address) {
  const auto [entry, is_new] = sources_.try_emplace(server, Source{.active_at = now_});
  if (is_new) entry->second.connection = dial_source(outputs_, server, address);
  return entry->second;
}

ReadThrough::Sources::iterator ReadThrough::find_link(ConnectionId connection) {
  return std::ranges::find_if(
      sources_, [&](const auto& entry) { return entry.second.connection == connection; });
}

void ReadThrough::ask(Source& source) {
  for (; !source.queued.empty() && source.asked.size() < kMostAskedOfASource;
       source.queued.pop_front()) {
    auto& [waiting, stretch, asked] = source.queued.front();
    if (waiting->pulls_left == 0) continue;
    if (source.asked.empty()) source.active_at = now_;
    const protocol::PullStretch pull{{waiting->heap->id(), waiting->shard, waiting->shard_epoch,
                                      stretch.container, stretch.from_hash},
                                     stretch.until_hash};
    const protocol::DataRequest request{++last_pull_, pull};
    asked = AskedPage::of(request);
    outputs_.send(source.connection, protocol::encode(request));
    source.asked.push_back(source.queued.front());
  }
}

bool ReadThrough::on_frame(ConnectionId connection, std::string_view frame) {
  const auto entry = find_link(connection);
  if (entry == sources_.end()) return false;
  Source& source = entry->second;
  source.active_at = now_;
  if (auto page = source.asked.empty() ? std::nullopt
                                       : PageDecoder::open(frame, source.asked.front().page)) {
    Pull pull = std::move(source.asked.front());
    source.asked.pop_front();
    take_page(source, std::move(pull), *page);
    ask(source);
  } else if (const auto reply = protocol::decode<protocol::DataReply>(frame);
             !reply || !std::holds_alternative<protocol::Welcome>(reply->body)) {
    // A refusal, or a later pull's page. Either way, the first may never be answered.
    outputs_.close(connection);
    give_up(source);
  }
  return true;
}

void ReadThrough::take_page(Source& source, Pull pull, PageDecoder& page) {
  Waiting& waiting = *pull.waiting;
  if (waiting.pulls_left == 0) return;
  std::optional<std::uint64_t> next_hash;
  protocol::ContainerId next_container = 0;
  if (merger_.merge_for_read(waiting.heap, waiting.shard, waiting.pulled.generation, page) !=
          protocol::DataStatus::kOk ||
      !page.finish(next_hash, next_container)) {
    fail(waiting);
    return;
  }
  if (pull.stretch.one_page) {
    waiting.pulled.until_hash = next_hash;
  } else if (next_hash && next_hash != pull.stretch.until_hash) {
    pull.stretch.from_hash = *next_hash;
    source.queued.push_back(std::move(pull));
    return;
  }
  if (--waiting.pulls_left > 0) return;
  waiting.request.pulled = waiting.pulled;
  ended_.push_back(std::move(waiting.request));
}

bool ReadThrough::on_close(ConnectionId connection) {
  const auto entry = find_link(connection);
  if (entry != sources_.end()) give_up(entry->second);
  return entry != sources_.end();
}

void ReadThrough::drop(ConnectionId connection) {
  for (auto& [server, source] : sources_) {
    for (const auto* pulls : {&source.asked, &source.queued}) {
      for (const Pull& pull : *pulls) {
        if (pull.waiting->request.connection == connection) pull.waiting->pulls_left = 0;
      }
    }
  }
}

void ReadThrough::tick(Instant now) {
  now_ = now;
  for (auto entry = sources_.begin(); entry != sources_.end();) {
    Source& source = entry->second;
    const std::uint64_t received = outputs_.received_bytes(source.connection);
    if (std::exchange(source.received_bytes, received) < received) source.active_at = now;
    const bool ends = has_expired(source);
    if (ends && source.connection != 0) {
      outputs_.close(source.connection);
      give_up(source);
    }
    entry = ends ? sources_.erase(entry) : std::next(entry);
  }
}

bool ReadThrough::has_expired(const Source& source) const {
  const Duration quiet = now_ - source.active_at;
  if (quiet < kPauseAfterFailure) return false;
  if (source.connection == 0) return true;
  if (source.asked.empty()) return quiet >= kIdleSourceLife;
  // The leader may have named another source by now.
  const Waiting& oldest = *source.asked.front().waiting;
  return quiet >= kSilentSourceLife ||
         oldest.heap->shard(oldest.shard).progress().generation != oldest.pulled.generation;
}

void ReadThrough::fail(Waiting& waiting) {
  if (std::exchange(waiting.pulls_left, 0) > 0) ended_.push_back(std::move(waiting.request));
}

void ReadThrough::give_up(Source& source) {
  for (const auto* pulls : {&source.asked, &source.queued}) {
    for (const Pull& pull : *pulls) fail(*pull.waiting);
  }
  source = {.active_at = now_};
}

}  // namespace farheap::server
