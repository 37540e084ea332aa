#include "client/reader/reader.hpp"

#include <algorithm>
#include <chrono>

#include "farheap/errors.hpp"

namespace farheap::client {
namespace {

// After this, a read goes over a stream, which survives any loss and knows why a copy is silent.
constexpr int kMaxRetries = 6;

// Reads that start within about 16 us of each other throw alike, and so still share a packet.
std::uint8_t dice_of(const Read& read, int throw_number) {
  const auto moment = static_cast<std::uint64_t>(read.started.time_since_epoch().count()) >> 14;
  return static_cast<std::uint8_t>((moment * 0x9E3779B97F4A7C15U) >> (56 - 8 * throw_number));
}

}  // namespace

void Reader::set_routes(const ReadRoutes& routes) {
  std::vector<Link*> dropped;
  {
    const std::lock_guard lock(mutex_);
    if (shards_.empty()) shards_ = std::vector<ShardCopies>(routes.shards.size());
    std::vector<Copy*> current;
    for (const ReadServer& server : routes.servers) {
      const auto known = std::ranges::find_if(copies_, [&](const auto& copy) {
        return copy->server.channels.front().keys.id == server.channels.front().keys.id;
      });
      current.push_back(known != copies_.end()
                            ? known->get()
                            : copies_.emplace_back(std::make_unique<Copy>(server)).get());
    }
    for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
      const ShardRoute route = shard < routes.shards.size() ? routes.shards[shard] : ShardRoute{};
      for (std::size_t i = 0; i < route.servers.size(); ++i) {
        shards_[shard][i].store(i < route.count ? current[route.servers[i]] : nullptr);
      }
    }
    for (const auto& copy : copies_) {
      if (copy->dropped || std::ranges::find(current, copy.get()) != current.end()) continue;
      copy->dropped = true;
      for (auto& slot : copy->links) {
        Link* link = slot.exchange(nullptr);
        if (link == nullptr) continue;
        unlist(*link);
        dropped.push_back(link);
      }
    }
  }
  for (Link* link : dropped) {
    for (Read* read : link->close()) reroute(*read, nullptr);
  }
  if (!dropped.empty()) send_ready(Clock::now());
}

void Reader::expect(std::uint64_t hash, std::uint32_t lane) const {
  const auto shard = protocol::shard_of(hash, static_cast<std::uint32_t>(shards_.size()));
  const Copy* copy = shards_[shard].front().load(std::memory_order_acquire);
  const Link* link =
      copy != nullptr ? copy->links.front().load(std::memory_order_acquire) : nullptr;
  if (link != nullptr) link->prefetch_inbox(lane);
}

void Reader::reroute(Read& read, const Link* avoid) {
  while (!read.is_claimed()) {
    Link* link =
        read.retries.load(std::memory_order_relaxed) <= kMaxRetries ? choose(read, avoid) : nullptr;
    if (link != nullptr && link->enqueue(read)) return;
    if (link == nullptr && read.claim()) sink_.needs_stream(read, 0);
  }
  read.release();
}

// The preferred copy's first worker, unless it is slow or full. Keeping to few links is what lets
// misses share packets.
Link* Reader::choose(const Read& read, const Link* avoid) {
  const auto shard = protocol::shard_of(read.hash, static_cast<std::uint32_t>(shards_.size()));
  Link* backed_up = nullptr;
  Link* doubtful = nullptr;
  bool shed = false;
  for (const auto& slot : shards_[shard]) {
    Copy* copy = slot.load(std::memory_order_acquire);
    for (std::size_t channel = 0; copy != nullptr && channel < copy->links.size(); ++channel) {
      Link* link = copy->links[channel].load(std::memory_order_acquire);
      if (link == nullptr) link = open_link(*copy, channel);
      if (link == nullptr) break;
      if (link->is_suspect() || (avoid != nullptr && avoid->server() == link->server())) {
        if (doubtful == nullptr || doubtful == avoid) doubtful = link;
        break;
      }
      if (backed_up == nullptr && link->sheds(dice_of(read, 0))) {
        backed_up = link;
        shed = true;
        break;
      }
      if (shed && link->declines(dice_of(read, 1))) return backed_up;
      if (!link->is_backed_up()) return link;
      if (backed_up == nullptr || (read.hash >> channel & 1U) != 0) backed_up = link;
    }
  }
  if (backed_up != nullptr) return backed_up;
  Copy* first = shards_[shard].front().load(std::memory_order_acquire);
  const bool alone = first != nullptr && shards_[shard].back().load() == nullptr;
  Link* other = alone && doubtful != nullptr ? other_worker(*first, avoid) : nullptr;
  return other != nullptr ? other : doubtful;
}

// A repair leaves one copy to read from, just when its workers stall on fresh memory. Any of them
// can answer.
Link* Reader::other_worker(Copy& copy, const Link* avoid) {
  for (std::size_t channel = 0; channel < copy.links.size(); ++channel) {
    Link* link = copy.links[channel].load(std::memory_order_acquire);
    if (link == nullptr) link = open_link(copy, channel);
    if (link == nullptr || (link != avoid && !link->is_suspect())) return link;
  }
  return nullptr;
}

Link* Reader::open_link(Copy& copy, std::size_t channel) {
  const std::lock_guard lock(mutex_);
  if (copy.dropped || copy.links[channel] != nullptr) return copy.links[channel];
  try {
    LinkOwner& owner = *this;
    links_.push_back(
        std::make_unique<Link>(copy.server.id, copy.server.channels[channel], owner, sink_));
  } catch (const Unavailable&) {
    return nullptr;  // Out of descriptors. The stream is already open.
  }
  Link* link = links_.back().get();
  link->next.store(open_links_.load());
  open_links_.store(link);
  copy.links[channel].store(link);
  return link;
}

// The link keeps its `next`, so a thread that is standing on it can go on.
void Reader::unlist(const Link& link) {
  std::atomic<Link*>* at = &open_links_;
  while (at->load() != &link) at = &at->load()->next;
  at->store(link.next.load());
}

void Reader::send_ready(Instant now, Pace pace) {
  for (Link* link = open_links_; link != nullptr; link = link->next) link->send_ready(now, pace);
}

bool Reader::poll(Instant now, Pace pace) {
  if (pace.patience != Pace::kEndless) {
    for (Link* link = open_links_; link != nullptr; link = link->next) link->prefetch_attendance();
  }
  bool replied = false;
  for (Link* link = open_links_; link != nullptr; link = link->next) {
    if (link->poll(now, pace)) {
      replied = true;
      now = Clock::now();
    }
  }
  return replied;
}

bool Reader::has_work() const {
  for (const Link* link = open_links_; link != nullptr; link = link->next) {
    if (link->has_work()) return true;
  }
  return false;
}

Duration Reader::round_trip() const {
  Duration shortest = Duration::max();
  for (const Link* link = open_links_; link != nullptr; link = link->next) {
    shortest = std::min(shortest, link->round_trip());
  }
  return shortest == Duration::max() ? std::chrono::microseconds(100) : shortest;
}

LinkStats Reader::stats() const {
  const std::lock_guard lock(mutex_);
  LinkStats total;
  for (const auto& link : links_) link->add_stats(total);
  return total;
}

}  // namespace farheap::client
