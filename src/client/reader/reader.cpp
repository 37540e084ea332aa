#include "client/reader/reader.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <random>
#include <utility>

#include "base/file_descriptor.hpp"
#include "base/random_id.hpp"
#include "farheap/errors.hpp"

namespace farheap::client {
namespace {

// After this, a read goes over a stream, which survives any loss and knows why a copy is silent.
constexpr int kMaxRetries = 4;
// The third repeat of a read leaves after about this long.
constexpr Duration kSilenceBeforeFlash = std::chrono::milliseconds(10);
constexpr int kRetriesBeforeFlash = 3;

constexpr Duration kSeldom = std::chrono::microseconds(200);
constexpr Duration kListLifetime = std::chrono::milliseconds(250);

constexpr std::size_t kMostPrivateLinks = 128;
constexpr std::size_t kMostDirectLinks = 96;
constexpr Duration kLeastLongestWait = std::chrono::milliseconds(10);
constexpr Duration kLongestWait = std::chrono::milliseconds(500);
// For a thread that takes no turns, in the lanes of those that do.
constexpr Pace kGuestsPace{.gather_time = std::chrono::microseconds(40)};
constexpr Duration kSpillTime = std::chrono::milliseconds(2);

// The kernel hands out the lowest free descriptor, so this leaves the program three quarters.
bool can_spare(int descriptor) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && std::cmp_less(descriptor, limit.rlim_cur / 4);
}

// Such a link is no refuge from another's passing stall. A read goes there only once it is late.
bool is_far_slower(const Link& link, const Link& other) {
  return link.round_trip() > 2 * other.round_trip() + std::chrono::milliseconds(1);
}

// Nor is a copy on flash. Reads that share its request would be late too, and go to flash in their
// turn, so one stall could keep a whole pool slow. See journal/flash.md.
bool is_worth_flash(const Read& read, const Link* preferred) {
  return preferred == nullptr || preferred->has_bad_path() || preferred->is_known_to_be_held_up() ||
         preferred->silence() >= kSilenceBeforeFlash ||
         read.retries.load(std::memory_order_relaxed) >= kRetriesBeforeFlash;
}

bool is_stopped(const Link& link) {
  return link.is_known_to_be_held_up() && link.is_held_up(Clock::now() - Reader::kStoppedTime);
}

// A pseudo-random number from 0 up to 1. A heap's reads that start within about 16 us of each other
// get the same one, and so still share a packet.
float random_fraction_at(Instant now, std::uint64_t salt) {
  const auto moment = static_cast<std::uint64_t>(now.time_since_epoch().count()) >> 14;
  return static_cast<float>(((moment + salt) * 0x9E3779B97F4A7C15U) >> 48) / (1 << 16);
}

}  // namespace

Reader::Reader(ReadSink& sink, Duration timeout)
    : sink_(sink),
      longest_wait_(std::clamp<Duration>(timeout / 4, kLeastLongestWait, kLongestWait)),
      steering_salt_(random_id()) {
  make_room_for_descriptors();
}

void Reader::set_routes(const ReadRoutes& routes) {
  std::vector<Link*> dropped;
  {
    const std::lock_guard lock(mutex_);
    if (shards_.empty()) shards_ = std::vector<std::atomic<Pair*>>(routes.shards.size());
    routed_at_ = Instant::max();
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
      const bool either = may_ask_either(route);
      Pair& pair = pairs_.try_emplace({copies, either}, copies, either).first->second;
      const Pair* before = shards_[shard].exchange(&pair);
      // The coordinator has swapped copies that were sharing the load, which they go on doing.
      if (before != nullptr && before != &pair && before->steering[kCommonLane].share() > 0 &&
          before->copies == std::array{copies[1], copies[0]}) {
        pair.steering[kCommonLane].set_share(1 - before->steering[kCommonLane].share());
      }
    }
    routed_at_ = Clock::now();
    is_narrow_ = std::ranges::all_of(routes.shards, [&](const ShardRoute& route) {
      return route.servers[0] == routes.shards.front().servers[0];
    });
    for (const auto& copy : copies_) {
      if (copy->dropped || std::ranges::find(current, copy.get()) != current.end()) continue;
      copy->dropped = true;
      for (auto& slot : copy->links) {
        Link* link = slot.exchange(nullptr);
        if (link == nullptr) continue;
        lanes_[kCommonLane].remove(*link);
        dropped.push_back(link);
      }
      for (LaneIndex lane = 0; lane < kLanes; ++lane) {
        Link* link = copy->private_links[lane].exchange(nullptr);
        if (link == nullptr) continue;
        links_of(lane).remove(*link);
        dropped.push_back(link);
        --private_links_;
        may_open_private_links_ = true;
      }
      for (std::vector<DirectLink*>& unused : copy->direct_links) {
        for (DirectLink* link : std::exchange(unused, {})) {
          link->close();
          --open_direct_links_;
        }
      }
    }
  }
  for (Link* link : dropped) {
    for (Read* read : link->close()) reroute(*read, nullptr);
  }
  if (dropped.empty()) return;
  for (Lane& lane : lanes_) lane.send_now(Clock::now());
}

bool Reader::has_named_since(protocol::ServerId server, std::uint64_t hash, Instant since) const {
  const auto is_server = [&](const Copy* copy) {
    return copy != nullptr && copy->server.id == server;
  };
  return std::ranges::any_of(pair_of(hash).copies, is_server) && routed_at_.load() < since;
}

void Reader::expect(std::uint64_t hash, std::uint32_t thread_number, LaneIndex lane) const {
  if (lane == kCommonLane && lane_choice_.is_private(thread_number)) return;
  const Copy* copy = pair_of(hash).copies.front();
  const Link* link = copy != nullptr ? copy->first_link(lane) : nullptr;
  if (link != nullptr) link->prefetch_inbox(thread_number);
}

bool Reader::note_miss(std::uint64_t hash, Instant now) {
  const Duration gap = now - missed_at_.load(std::memory_order_relaxed);
  if (gap > kSeldom / 2) missed_at_.store(now, std::memory_order_relaxed);
  const bool seldom = gap >= kSeldom;
  if (seldom != seldom_misses_.load(std::memory_order_relaxed)) {
    seldom_misses_.store(seldom, std::memory_order_relaxed);
  }
  if (seldom) prefetch_state(pair_of(hash), now);
  return seldom;
}

void Reader::prefetch_state(Pair& pair, Instant now) {
  prefetch_bytes(reinterpret_cast<const char*>(&pair.state), sizeof pair.state, false);
  prefetch_for_read(&lanes_[kCommonLane]);
  prefetch_for_read(&spilled_at_[kCommonLane]);
  pair.state.prefetch();
  if (now < pair.listed_at.load(std::memory_order_relaxed) + kListLifetime) return;
  pair.listed_at.store(now, std::memory_order_relaxed);
  pair.state.clear();
  for (const Copy* copy : pair.copies) {
    if (copy == nullptr) continue;
    pair.state.add(copy, kCacheLineBytes);
    pair.state.add(copy->links.front());
    if (Link* link = copy->first_link(kCommonLane)) link->list_state(pair.state, now);
  }
}

// A short way to the link that `choose` would give, for nearly all of a busy heap's reads. Or null.
Link* Reader::usual_link(const Read& read) const {
  const LaneIndex lane = read.lane.load(std::memory_order_relaxed);
  const Pair& pair = pair_of(read.hash);
  const Copy* copy = pair.copies.front();
  if (!is_kept(lane) || copy == nullptr || pair.steering[kCommonLane].share() != 0) return nullptr;
  Link* link = link_in_use(*copy, lane, read.started);
  return link != nullptr && link->lane() == lane && link->is_at_ease(read.started) ? link : nullptr;
}

[[gnu::flatten]] void Reader::enqueue(std::span<Read* const> reads) {
  for (Link* next = reads.empty() ? nullptr : usual_link(*reads.front()); !reads.empty();) {
    Link* const link = next;
    std::size_t run = 1;
    for (; run < reads.size(); ++run) {
      next = usual_link(*reads[run]);
      if (next != link) break;
    }
    const std::size_t taken = link != nullptr ? link->try_enqueue(reads.first(run)) : 0;
    for (Read* read : reads.first(run).subspan(taken)) reroute(*read, nullptr);
    reads = reads.subspan(run);
  }
}

[[gnu::noinline]] void Reader::reroute(Read& read, const Link* avoid) {
  while (!read.is_claimed()) {
    Link* link =
        read.retries.load(std::memory_order_relaxed) <= kMaxRetries ? choose(read, avoid) : nullptr;
    if (link == nullptr) {
      if (read.claim()) sink_.needs_stream(read, 0);
      break;
    }
    if (const LaneIndex lane = read.lane.load(std::memory_order_relaxed); lane != link->lane()) {
      spilled_at_[lane].store(Instant::max(), std::memory_order_relaxed);
    }
    if (link->enqueue(read)) return;
  }
  read.release();
}

Instant Reader::all_silent_since(const Read& read, const Link& link) const {
  Instant since = link.silent_since();
  for (const Copy* copy : pair_of(read.hash).copies) {
    if (copy == nullptr || copy->server.id == link.server()) continue;
    const Link* other =
        link_in_use(*copy, is_kept(link.lane()) ? link.lane() : kCommonLane, read.started);
    since = std::max(since, other != nullptr ? other->silent_since() : Instant::max());
  }
  return since;
}

// A copy's first worker, unless it is slow or full. Keeping to few links is what lets misses share
// packets. Null means a stream.
Link* Reader::choose(const Read& read, const Link* avoid) {
  if (Link* link = choose_private(read)) return link;
  const LaneIndex wanted = read.lane.load(std::memory_order_relaxed);
  const LaneIndex lane = is_kept(wanted) ? wanted : kCommonLane;
  Pair& pair = pair_of(read.hash);
  auto [first, second] = in_order(pair, lane, read.started);
  if (pair.second_may_be_on_flash() &&
      !is_worth_flash(read, link_to(*first, 0, lane, read.started))) {
    second = nullptr;
  }
  Link* backed_up = nullptr;
  Link* doubtful = nullptr;
  for (Copy* copy : {first, second}) {
    for (std::size_t channel = 0; copy != nullptr && channel < copy->links.size(); ++channel) {
      Link* link = link_to(*copy, channel, lane, read.started);
      if (link == nullptr || link->has_bad_path() || link->is_known_to_be_held_up()) break;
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

// A kept lane has links of its own to first workers. While a server has a queue, all use the common
// link, so that together they keep to its window.
Link* Reader::link_to(Copy& copy, std::size_t channel, LaneIndex lane, Instant now) {
  Link* common = copy.links[channel].load(std::memory_order_acquire);
  if (common == nullptr) common = open_link(copy, channel);
  if (lane == kCommonLane || channel != 0 || common == nullptr) return common;
  if (copy.first_link(lane) == nullptr && may_open_private_links_) open_private_link(copy, lane);
  return link_in_use(copy, lane, now);
}

Link* Reader::link_in_use(const Copy& copy, LaneIndex lane, Instant now) {
  Link* own = copy.first_link(lane);
  if (!is_kept(lane)) return own;
  Link* common = copy.first_link(kCommonLane);
  return own == nullptr || common == nullptr || own->has_met_a_queue(now) ||
                 common->has_met_a_queue(now) || common->has_bad_path()
             ? common
             : own;
}

// The copy that this lane should ask comes first.
std::array<Copy*, 2> Reader::in_order(Pair& pair, LaneIndex lane, Instant now) {
  const LaneIndex steered_as = is_kept(lane) ? kCommonLane : lane;
  const bool is_odd = steered_as % 2 != 0;
  const auto [first, second] = pair.in_order(is_odd);
  if (pair.other_choice == 0) return {first, second};
  Steering& steering = pair.steering[steered_as];
  const Link* preferred = link_in_use(*first, lane, now);
  if (steering.share() == 0 && (preferred == nullptr || !preferred->may_call_for_steering())) {
    return {first, second};
  }
  if (steering.is_due(now)) {
    steering.revise(now, condition_of(link_in_use(*first, lane, now), now),
                    condition_of(link_in_use(*second, lane, now), now));
  }
  const bool swaps = random_fraction_at(now, steering_salt_ * (steered_as + 1)) < steering.share();
  return pair.in_order(is_odd != swaps);
}

// A copy with no recent news is taken to be as good as any, so that it gets tried.
Condition Reader::condition_of(Link* link, Instant now) const {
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
    if (link == nullptr) return nullptr;
    if (link != avoid && !link->is_suspect() && !link->has_bad_path() && !is_stopped(*link))
      return link;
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
  lanes_[kCommonLane].add(*link);
  copy.links[channel].store(link);
  return link;
}

// Half of the private lanes prefer the second copy: they share no packets, so spreading them costs
// nothing. They serve only while all is well. Repeats, and reads of a server that has a queue, go
// to the common links, which keep to the server's window. Null means those.
Link* Reader::choose_private(const Read& read) {
  const LaneIndex lane = read.lane.load(std::memory_order_relaxed);
  if (lane == kCommonLane || is_kept(lane)) return nullptr;
  const bool keeps_to_first = read.follows_pointers && is_narrow_.load(std::memory_order_relaxed);
  Copy* copy =
      in_order(pair_of(read.hash), keeps_to_first ? kCommonLane : lane, read.started).front();
  Link* link = nullptr;
  if (copy != nullptr && read.retries.load(std::memory_order_relaxed) == 0) {
    const Link* common = copy->first_link(kCommonLane);
    if (common == nullptr) common = open_link(*copy, 0);
    if (common != nullptr && !common->is_in_trouble()) {
      link = copy->first_link(lane);
      if (link == nullptr && may_open_private_links_) link = open_private_link(*copy, lane);
    }
  }
  const bool serves = link != nullptr && !link->is_in_trouble() &&
                      !link->has_met_a_queue(read.started) && !is_stopped(*link);
  return serves ? link : nullptr;
}

Link* Reader::open_private_link(Copy& copy, LaneIndex lane) {
  const std::lock_guard lock(mutex_);
  if (copy.dropped || copy.private_links[lane] != nullptr) return copy.private_links[lane];
  std::unique_ptr<Link> link;
  try {
    link = std::make_unique<Link>(*copy.links.front(), lane);
  } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch): the common link serves instead.
  }
  if (!link || private_links_ == kMostPrivateLinks || !can_spare(link->descriptor())) {
    may_open_private_links_ = false;
    return nullptr;
  }
  ++private_links_;
  if (is_kept(lane)) kept_.note_use(lane);
  links_of(lane).add(*links_.emplace_back(std::move(link)));
  return copy.private_links[lane] = links_.back().get();
}

DirectLink* Reader::try_lend(Copy& copy, std::uint32_t worker, bool will_use_much) {
  Link* const common = open_link(copy, worker);
  const std::lock_guard lock(mutex_);
  if (common == nullptr || copy.dropped) return nullptr;
  if (std::vector<DirectLink*>& unused = copy.direct_links[worker]; !unused.empty()) {
    DirectLink* const link = unused.back();
    unused.pop_back();
    return link;
  }
  if (open_direct_links_ >= kMostDirectLinks / (will_use_much ? 1 : 2)) return nullptr;
  std::unique_ptr<DirectLink> link;
  try {
    LinkOwner& owner = *this;
    link = std::make_unique<DirectLink>(*common, owner, direct_links_.size());
  } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch): the common link serves instead.
  }
  if (!link || !can_spare(link->descriptor())) return nullptr;
  ++open_direct_links_;
  copy.direct_links[worker].reserve(direct_links_.size() + 1);
  return direct_links_.emplace_back(std::move(link)).get();
}

void Reader::take_back(DirectLink& link, Copy& copy, std::uint32_t worker) {
  const std::lock_guard lock(mutex_);
  if (!copy.dropped) return copy.direct_links[worker].push_back(&link);
  link.close();
  --open_direct_links_;
}

bool Reader::has_spilled(LaneIndex lane, Instant now) {
  const Instant at = spilled_at_[lane].load(std::memory_order_relaxed);
  if (at == Instant::max()) spilled_at_[lane].store(now, std::memory_order_relaxed);
  return now - kSpillTime < at;
}

void Reader::send_ready(Instant now, Pace pace, LaneIndex lane) {
  if (pace.gather_time != Duration::zero() && !seldom_misses_.load(std::memory_order_relaxed))
    return;
  lanes_[lane].send_now(now);
  if (has_spilled(lane, now)) lanes_[kCommonLane].send_now(now);
}

Polled Reader::exchange(std::uint32_t thread_number, Instant now, Pace pace) {
  const LaneIndex own = kept_lane_of(thread_number);
  Polled polled = kept_.serve_own(own, now, pace);
  if (polled.replied || polled.sent) now = std::max(now, Clock::now());
  const bool looks = kept_.is_due_to_look(own, now, pace);
  if (looks && kept_.look_round(own, now, pace)) polled.replied = true;
  if (looks || has_spilled(own, now)) {
    polled.add(lanes_[kCommonLane].poll(now, pace));
  }
  return polled;
}

bool Reader::is_held_up(LaneIndex lane, Instant now) {
  return (is_kept(lane) && kept_.is_held_up(lane, now)) || links_of(lane).is_held_up(now) ||
         (has_spilled(lane, now) && lanes_[kCommonLane].is_held_up(now));
}

bool Reader::has_stopped_thread(Instant now) {
  const Instant then = now - kStoppedTime;
  bool any = false;
  for (LaneIndex lane = 0; lane < kLanes; ++lane) {
    any = links_of(lane).is_held_up(then) || (is_kept(lane) && kept_.is_held_up(lane, then)) || any;
  }
  return any;
}

Polled Reader::poll_lane(LaneIndex lane, Instant now, Pace pace) {
  if (seldom_misses_.load(std::memory_order_relaxed)) pace = {};
  if (is_kept(lane)) {
    return kept_.serve_deserted(now, kGuestsPace) ? Polled{true}
                                                  : lanes_[kCommonLane].poll(now, pace);
  }
  const Polled own = lanes_[lane].poll(now, pace);
  const bool looks_further =
      lane != kCommonLane && !own.replied && (has_spilled(lane, now) || !lanes_[lane].has_work());
  return looks_further ? lanes_[kCommonLane].poll(now, pace) : own;
}

bool Reader::poll(Instant now, Pace pace) {
  bool replied = false;
  for (Lane& lane : lanes_) {
    if (!lane.poll(now, pace).replied) continue;
    replied = true;
    now = Clock::now();
  }
  return kept_.serve_deserted(now, kGuestsPace) || replied;
}

bool Reader::poll_quiet_links(Instant since) {
  bool replied = false;
  for (Lane& lane : lanes_) replied = lane.poll_quiet_links(Clock::now(), since) || replied;
  return kept_.serve_deserted(Clock::now(), {.is_busy = true}) || replied;
}

bool Reader::has_work() const {
  return std::ranges::any_of(lanes_, &Lane::has_work) || kept_.has_work();
}

Duration Reader::round_trip() const {
  const Duration shortest =
      std::min(lanes_[kCommonLane].shortest_round_trip(), kept_.shortest_round_trip());
  return shortest == Duration::max() ? kUsualRoundTrip : shortest;
}

LinkStats Reader::stats() const {
  const std::lock_guard lock(mutex_);
  LinkStats total;
  for (const auto& link : links_) link->add_stats(total);
  for (const auto& link : direct_links_) link->add_stats(total);
  return total;
}

}  // namespace farheap::client
