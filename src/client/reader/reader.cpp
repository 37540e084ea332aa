#include "client/reader/reader.hpp"

#include <algorithm>
#include <chrono>
#include <random>

#include "farheap/errors.hpp"

namespace farheap::client {
namespace {

// After this, a read goes over a stream, which survives any loss and knows why a copy is silent.
constexpr int kMaxRetries = 4;
constexpr Duration kUsualRoundTrip = std::chrono::microseconds(100);

// Such a link is no refuge from another's passing stall. A read goes there only once it is late.
bool is_far_slower(const Link& link, const Link& other) {
  return link.round_trip() > 2 * other.round_trip() + std::chrono::milliseconds(1);
}

// A pseudo-random number from 0 up to 1. A heap's reads that start within about 16 us of each other
// get the same one, and so still share a packet.
float random_fraction_at(Instant now, std::uint64_t salt) {
  const auto moment = static_cast<std::uint64_t>(now.time_since_epoch().count()) >> 14;
  return static_cast<float>(((moment + salt) * 0x9E3779B97F4A7C15U) >> 48) / (1 << 16);
}

}  // namespace

Reader::Reader(ReadSink& sink) : sink_(sink), steering_salt_(std::random_device()()) {}

void Reader::set_routes(const ReadRoutes& routes) {
  std::vector<Link*> dropped;
  {
    const std::lock_guard lock(mutex_);
    if (shards_.empty()) shards_ = std::vector<std::atomic<Pair*>>(routes.shards.size());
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
      std::array<Copy*, 2> copies{};
      for (std::size_t i = 0; i < route.count; ++i) copies[i] = current[route.servers[i]];
      Pair& pair = pair_for(copies);
      const Pair* before = shards_[shard].exchange(&pair);
      // The coordinator has swapped copies that were sharing the load, which they go on doing.
      if (before != nullptr && before != &pair && before->steering.share() > 0 &&
          before->copies == std::array{copies[1], copies[0]}) {
        pair.steering.set_share(1 - before->steering.share());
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

Reader::Pair& Reader::pair_for(std::array<Copy*, 2> copies) {
  return pairs_.try_emplace(copies, copies).first->second;
}

Reader::Pair& Reader::pair_of(std::uint64_t hash) const {
  const auto shard = protocol::shard_of(hash, static_cast<std::uint32_t>(shards_.size()));
  return *shards_[shard].load(std::memory_order_acquire);
}

void Reader::expect(std::uint64_t hash, std::uint32_t lane) const {
  const Copy* copy = pair_of(hash).copies.front();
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

Instant Reader::all_silent_since(const Read& read, const Link& link) const {
  Instant since = link.silent_since();
  for (const Copy* copy : pair_of(read.hash).copies) {
    if (copy == nullptr || copy->server.id == link.server()) continue;
    const Link* other = copy->links.front().load(std::memory_order_acquire);
    since = std::max(since, other != nullptr ? other->silent_since() : Instant::max());
  }
  return since;
}

// A copy's first worker, unless it is slow or full. Keeping to few links is what lets misses share
// packets. Null means a stream.
Link* Reader::choose(const Read& read, const Link* avoid) {
  Pair& pair = pair_of(read.hash);
  auto [first, second] = pair.copies;
  if (second != nullptr && is_steered_to_second(pair, read.started)) std::swap(first, second);
  Link* backed_up = nullptr;
  Link* doubtful = nullptr;
  for (Copy* copy : {first, second}) {
    for (std::size_t channel = 0; copy != nullptr && channel < copy->links.size(); ++channel) {
      Link* link = copy->links[channel].load(std::memory_order_acquire);
      if (link == nullptr) link = open_link(*copy, channel);
      if (link == nullptr || link->has_bad_path()) break;
      if (link->is_suspect() || (avoid != nullptr && avoid->server() == link->server())) {
        if (doubtful == nullptr || doubtful == avoid) doubtful = link;
        break;
      }
      const Link* passed = backed_up != nullptr ? backed_up : doubtful;
      if (avoid == nullptr && passed != nullptr && is_far_slower(*link, *passed)) break;
      if (!link->is_backed_up()) return link;
      if (backed_up == nullptr || (read.hash >> channel & 1U) != 0) backed_up = link;
    }
  }
  if (backed_up != nullptr) return backed_up;
  Link* other = first != nullptr && second == nullptr ? other_worker(*first, avoid) : nullptr;
  return other != nullptr ? other : doubtful;
}

bool Reader::is_steered_to_second(Pair& pair, Instant now) {
  const auto [first, second] = pair.copies;
  Steering& steering = pair.steering;
  const Link* preferred = first->links.front().load(std::memory_order_acquire);
  if (steering.share() == 0 && (preferred == nullptr || !preferred->may_call_for_steering())) {
    return false;
  }
  if (steering.is_due(now)) {
    steering.revise(now, condition_of(*first, now), condition_of(*second, now));
  }
  return random_fraction_at(now, steering_salt_) < steering.share();
}

// A copy with no recent news is taken to be as good as any, so that it gets tried.
Condition Reader::condition_of(const Copy& copy, Instant now) const {
  Link* link = copy.links.front().load(std::memory_order_acquire);
  if (link == nullptr) return {.round_trip = std::min(round_trip(), kUsualRoundTrip)};
  const std::optional<Condition> heard = link->condition(now);
  return heard ? *heard : Condition{.round_trip = round_trip()};
}

// A repair leaves one copy to read from, just when its workers stall on fresh memory. Any of them
// can answer.
Link* Reader::other_worker(Copy& copy, const Link* avoid) {
  for (std::size_t channel = 0; channel < copy.links.size(); ++channel) {
    Link* link = copy.links[channel].load(std::memory_order_acquire);
    if (link == nullptr) link = open_link(copy, channel);
    if (link == nullptr || (link != avoid && !link->is_suspect() && !link->has_bad_path())) {
      return link;
    }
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
  return shortest == Duration::max() ? kUsualRoundTrip : shortest;
}

LinkStats Reader::stats() const {
  const std::lock_guard lock(mutex_);
  LinkStats total;
  for (const auto& link : links_) link->add_stats(total);
  return total;
}

}  // namespace farheap::client
