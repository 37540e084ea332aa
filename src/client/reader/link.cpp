#include "client/reader/link.hpp"

#include <algorithm>
#include <bit>
#include <chrono>
#include <mutex>
#include <utility>

#include "base/pause_point.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToDoze = 1ms;
constexpr int kBusyPercentForTasksToGather = 60;
// With more in a request, an idle thread's reads would wait and save few packets.
constexpr float kReadsWorthGathering = 1.5F;
constexpr Duration kLongestGap = 200us;
// While small ordinary reads are frequent, a scan slows down: their threads have to unseal its
// replies.
constexpr Duration kBulkGapWhenShared = 250us;
constexpr Duration kSharedTime = 2ms;

constexpr Duration kFirstRoundTrip = 1ms;
constexpr Duration kPatiencePerLoad = 4us;

// Below this, a server's queue is too short to be worth steering around.
constexpr int kEasyPercent = 40;
constexpr float kReadsInASharedPacket = 2.5F;

}  // namespace

Link::Link(protocol::ServerId server, const ReadChannel& channel, LinkOwner& owner, ReadSink& sink)
    : Link(server, std::make_unique<transport::DatagramClient>(channel.endpoint, channel.keys),
           owner, sink) {}

// The lanes share a channel, so their request IDs are kept apart.
Link::Link(Link& common, LaneIndex lane)
    : Link(common.server_, common.open_sibling(), common.owner_, common.sink_) {
  lane_ = lane;
  if (is_kept(lane)) scans_link_ = &common;
  next_serial_ += std::uint64_t{lane} << 56;
}

Link::Link(protocol::ServerId server, std::unique_ptr<transport::DatagramClient> socket,
           LinkOwner& owner, ReadSink& sink)
    : server_(server),
      owner_(owner),
      sink_(sink),
      socket_(std::move(socket)),
      max_bytes_in_flight_(socket_->receive_capacity_bytes()),
      round_trip_(kFirstRoundTrip) {
  urgent_.mean_item_bytes = kFirstItemBytes;
  bulk_.mean_item_bytes = kAimedReplyBytes / 4;
}

// Whichever lock a stopped thread holds, there is another way in.
bool Link::enqueue_slowly(Read& read) {
  for (std::size_t tries = 1;; ++tries) {
    if (lock_.try_lock(Clock::now())) break;
    if (!read.bulk && inboxes_.try_drop_off(read.inbox + tries, std::array{&read}, awake_) != 0)
      return true;
    if (tries != Inboxes::kCount) continue;
    lock_.lock();
    break;
  }
  const std::lock_guard lock(lock_, std::adopt_lock);
  if (closed_) return false;
  awake_.set();
  inboxes_.drain(read.inbox, urgent_.reads);
  (read.bulk ? bulk_ : urgent_).reads.push_back(&read);
  publish_state();
  return true;
}

// Whoever queues a read holds one of these locks, and so either is seen here or sees the flag.
void Link::doze() {
  if (!lock_.try_lock(Clock::now())) return;
  const std::lock_guard lock(lock_, std::adopt_lock);
  if (awaits_replies()) return;
  awake_.clear();
  if (!inboxes_.are_surely_empty()) awake_.set();
}

bool Link::is_held_up(Instant now) const {
  const bool held_up =
      send_lock_.is_stuck(now) || receive_lock_.is_stuck(now) || lock_.is_stuck(now);
  store_if_changed(seemed_held_up_, held_up);
  return held_up;
}

Instant Link::gathered_at(Duration gather_time) const {
  return last_sent() + gather_time_at(busy_percent_.load(std::memory_order_relaxed), gather_time);
}

bool Link::is_due_to_send(Instant now, Duration gather_time) const {
  return now >= send_at_.load(std::memory_order_relaxed) ||
         (now >= open_at_.load(std::memory_order_relaxed) && now >= gathered_at(gather_time) &&
          (has_gathered_.load(std::memory_order_relaxed) || inboxes_.have_mail()));
}

// An empty look costs half a microsecond, so a busy thread waits until a reply is likely.
Instant Link::look_at(Pace pace) const {
  const Instant at = receive_at_.load(std::memory_order_relaxed);
  return pace.is_busy ? std::max(at, reply_likely_at_.load(std::memory_order_relaxed)) : at;
}

bool Link::is_drowsy(Instant now) const {
  return !awaits_replies() && now > last_sent() + kTimeToDoze;
}

Instant Link::next_due(Instant now, Pace pace) const {
  if (is_drowsy(now) || is_due_to_send(now, pace.gather_time)) return now;
  const Instant send_at = gathered_at(pace.gather_time);
  return std::min(look_at(pace), send_at > now ? send_at : Instant::max());
}

void Link::expect_poll() const {
  const auto* start = reinterpret_cast<const char*>(&send_lock_);
  prefetch_bytes(start, reinterpret_cast<const char*>(&inboxes_) - start, true);
}

Polled Link::poll(Instant now, Pace pace) {
  Polled polled;
  if (now >= look_at(pace)) {
    polled.replied = receive(now);
    // A reply may be waiting behind the ones just taken, so look again before calling it late.
    if (polled.replied) {
      polled.met_busy_server =
          sends_lone_reads_.load(std::memory_order_relaxed) &&
          busy_percent_.load(std::memory_order_relaxed) >= kBusyPercentForTasksToGather;
      now = Clock::now();
    } else if (const Instant at = timers_at_.load(std::memory_order_relaxed); now >= at) {
      run_timers(now);
    } else if (pace.is_busy) {
      const Duration gap = is_suspect() ? kLongestLookGap : look_gap(round_trip());
      reply_likely_at_.store(std::min(now + gap, at), std::memory_order_relaxed);
    }
  }
  polled.sent = send_due(now, pace.gather_time);
  if (is_drowsy(now) && !polled.replied) {
    doze();
  } else if (pace.is_busy) {
    polled.again_at = next_due(now, pace);
  }
  return polled;
}

bool Link::receive(Instant now) {
  if (lock_.is_held() || !receive_lock_.try_lock(now)) return false;
  const std::lock_guard lock(receive_lock_, std::adopt_lock);
  bool replied = false;
  const auto take = [&](std::string_view reply) {
    if (std::exchange(replied, true)) receive_lock_.renew(Clock::now());
    on_reply(reply, now);
  };
  pause_point("read.receiving");
  if (socket_) {
    transport::ReceiveBuffer buffer;
    socket_->receive(buffer, take, expects_several_.load(std::memory_order_relaxed));
  }
  return replied;
}

bool Link::send_due(Instant now, Duration gather_time) {
  if (!is_due_to_send(now, gather_time) || !send_lock_.try_lock(now)) return false;
  const std::lock_guard lock(send_lock_, std::adopt_lock);
  RequestBuffer buffer;
  bool sent = false;
  do {
    const std::string_view request = take_request(now, buffer);
    if (request.empty()) break;
    pause_point("read.sending");
    socket_->send(request);  // If it is lost, its deadline sees to that.
    sent = true;
  } while (is_due_to_send(now, gather_time));
  return sent;
}

Instant Link::urgent_may_go_at() const {
  if (used_slots_ == kAllSlots) return Instant::max();
  if (urgent_.in_flight == 0) return Instant::min();
  if (urgent_.in_flight >= window_ || bytes_in_flight_ >= max_bytes_in_flight_)
    return Instant::max();
  return urgent_.size() >= kFullRequestReads ? Instant::min()
                                             : urgent_.last_sent + fastest_trip_ / 16;
}

Instant Link::bulk_may_go_at() const {
  const bool has_room = urgent_.in_flight + bulk_.in_flight < window_ &&
                        bytes_in_flight_ + kAimedReplyBytes < max_bytes_in_flight_;
  if (used_slots_ == kAllSlots || (bulk_.in_flight != 0 && !has_room)) return Instant::max();
  const bool shared = bulk_.last_sent < shared_at_.load(std::memory_order_relaxed) + kSharedTime;
  return shared ? bulk_.last_sent + kBulkGapWhenShared : Instant::min();
}

Link::Queue* Link::queue_to_send(Instant now) {
  if (urgent_.size() != 0 && now >= urgent_may_go_at()) return &urgent_;
  return bulk_.size() != 0 && now >= bulk_may_go_at() ? &bulk_ : nullptr;
}

std::string_view Link::take_request(Instant now, RequestBuffer& buffer) {
  if (!lock_.try_lock(now)) return {};
  const std::lock_guard lock(lock_, std::adopt_lock);
  inboxes_.drain(urgent_.reads);
  pause_point("read.gathered");
  Queue* queue = closed_ ? nullptr : queue_to_send(now);
  if (queue == nullptr) {
    publish_state();
    return {};
  }

  const auto slot = static_cast<std::size_t>(std::countr_one(used_slots_));
  if (slot == requests_.size()) requests_.emplace_back();
  Request& request = requests_[slot];
  const std::size_t most = std::min(queue->size(), most_in_a_request(queue->mean_item_bytes));
  const std::span<Read*> reads(&queue->reads[queue->head], most);
  for (const Read* read : reads) prefetch_for_read(read);
  protocol::ReadRequestBuilder builder(buffer);
  for (Read* read : reads) {
    if (!builder.add(read->container, read->key)) break;
  }
  request.reads.assign(reads.data(), reads.data() + builder.count());
  ask_to_follow(builder, request.reads);
  queue->head += builder.count();
  if (queue->head * 2 >= queue->reads.size()) {
    queue->reads.erase(queue->reads.begin(),
                       queue->reads.begin() + static_cast<std::ptrdiff_t>(queue->head));
    queue->head = 0;
  }

  request.id = (builder.digest(next_serial_++) * kSlots) + slot;
  request.sent = now;
  request.bulk = queue == &bulk_;
  request.overdue = request.hedged = request.missing = false;
  request.expected_bytes = static_cast<std::uint32_t>(builder.count()) * queue->mean_item_bytes;
  bytes_in_flight_ += request.expected_bytes;
  // Each retry doubles the wait, and a reply takes about a nanosecond for each byte ahead of it.
  const int retries =
      std::min<int>(request.reads.front()->retries.load(std::memory_order_relaxed), 16);
  request.deadline = now + std::min(patience() * (1 << retries), owner_.longest_wait()) +
                     2 * Duration(bytes_in_flight_) +
                     (request.bulk ? kForcedHedgeTime : Duration{});
  used_slots_ |= 1U << slot;
  ++queue->in_flight;
  if (!request.bulk) {
    mean_gap_ += (std::min(now - queue->last_sent, kLongestGap) - mean_gap_) / 32;
    mean_reads_ += (static_cast<float>(builder.count()) - mean_reads_) / 32;
    std::atomic<Instant>& shared_at = scans_link_->shared_at_;
    if (mean_gap_ < kLongestGap / 2 && queue->mean_item_bytes < kAimedReplyBytes / 8 &&
        now > shared_at.load(std::memory_order_relaxed) + kSharedTime / 2) {
      shared_at.store(now, std::memory_order_relaxed);
    }
  }
  hedges_.note_request(now - std::exchange(queue->last_sent, now));
  const std::string_view bytes = builder.finish(request.id);
  ++stats_.requests;
  stats_.bytes_sent += bytes.size();
  publish_state();
  return bytes;
}

void Link::leave_window(const Request& request) {
  --(request.bulk ? bulk_ : urgent_).in_flight;
  bytes_in_flight_ -= request.expected_bytes;
}

void Link::take_queued(Reads& out) {
  inboxes_.drain(urgent_.reads);
  for (Queue* queue : {&urgent_, &bulk_}) {
    out.insert(out.end(), queue->reads.begin() + static_cast<std::ptrdiff_t>(queue->head),
               queue->reads.end());
    queue->reads.clear();
    queue->head = 0;
  }
}

// Works out when a poll next has something to do, so that most polls take no lock.
void Link::publish_state() {
  const bool bad_path = trial_.path_is_bad();
  Instant timers_at = std::min(is_suspect() ? report_at_ : Instant::max(), trial_.next_turn_at());
  Instant receive_at = is_suspect() && !bad_path ? Instant::min() : timers_at;
  Instant likely_at = timers_at;
  // It is under the mean, or late polls would lengthen the trips that they measure.
  const Duration likely = std::min(round_trip() * 7 / 8, fastest_trip_ + 15us);
  for (std::uint32_t slots = used_slots_; slots != 0; slots &= slots - 1) {
    const Request& request = requests_[static_cast<std::size_t>(std::countr_zero(slots))];
    likely_at = std::min(likely_at, request.sent + likely);
    receive_at = std::min(receive_at, request.sent + earliest_trip(fastest_trip_));
    timers_at = std::min(timers_at, request.deadline);
  }
  const Instant open_at = urgent_may_go_at();
  const bool is_full =
      urgent_.size() >= std::min(kFullRequestReads, most_in_a_request(urgent_.mean_item_bytes));
  const Instant send_at = std::min(is_full ? open_at : Instant::max(),
                                   bulk_.size() != 0 ? bulk_may_go_at() : Instant::max());
  const std::size_t queued = urgent_.size() + bulk_.size();
  store_if_changed(sends_often_, mean_gap_ < kLongestGap * 3 / 4);
  store_if_changed(sends_lone_reads_, !is_kept(lane_) && mean_reads_ < kReadsWorthGathering);
  store_if_changed(has_gathered_, urgent_.size() != 0);
  store_if_changed(receive_at_, std::min(receive_at, timers_at));
  store_if_changed(reply_likely_at_, std::min(likely_at, timers_at));
  store_if_changed(expects_several_,
                   !std::has_single_bit(used_slots_) || is_suspect() || trial_.is_running());
  store_if_changed(timers_at_, timers_at);
  store_if_changed(send_at_, send_at);
  store_if_changed(open_at_, open_at);
  store_if_changed(last_sent_, urgent_.last_sent);
  store_if_changed(has_work_,
                   used_slots_ != 0 || queued != 0 || is_suspect() || trial_.is_running());
  store_if_changed(bad_path_, bad_path);
  store_if_changed(strained_, last_condition().may_call_for_steering());
  store_if_changed(backed_up_, queued != 0 && urgent_.in_flight + bulk_.in_flight >= window_);
}

// A server that says it has a queue is expected to be late. Hedging then would only add load.
Duration Link::patience() const { return patience_for(round_trip()) + kPatiencePerLoad * load_; }

// A heap whose misses share packets would only send more of them by spreading its reads. So it
// moves for a queue, and not for a server that is merely busy.
Condition Link::last_condition() const {
  const bool shares_packets =
      is_kept(lane_) || (mean_gap_ < kLongestGap / 2 && mean_reads_ >= kReadsInASharedPacket);
  const int too_busy = std::max(busy_percent_.load(std::memory_order_relaxed) - kEasyPercent, 0);
  const float pressure =
      (static_cast<float>(load_) / 255) + (shares_packets ? 0 : static_cast<float>(too_busy) / 100);
  return {pressure, round_trip()};
}

std::optional<Condition> Link::condition(Instant now) {
  if (!lock_.try_lock(now)) return std::nullopt;
  const std::lock_guard lock(lock_, std::adopt_lock);
  if (!measured_ || now > last_reply_ + Condition::kLifetime) return std::nullopt;
  return last_condition();
}

Reads Link::close() {
  const std::lock_guard receiving(receive_lock_);
  const std::lock_guard sending(send_lock_);
  const std::lock_guard lock(lock_);
  closed_ = true;
  socket_.reset();
  inboxes_.close(urgent_.reads);
  Reads held;
  take_queued(held);
  for (const Request& request : requests_) {
    held.insert(held.end(), request.reads.begin(), request.reads.end());
  }
  requests_ = std::vector<Request>();
  used_slots_ = 0;
  trial_ = {};
  silent_since_.store(Instant::max(), std::memory_order_relaxed);
  publish_state();
  return held;
}

void Link::list_state(PrefetchList& list, Instant now) {
  if (!send_lock_.try_lock(now)) return;
  const std::lock_guard sending(send_lock_, std::adopt_lock);
  if (!lock_.try_lock(now)) return;
  const std::lock_guard lock(lock_, std::adopt_lock);
  list.add(this, sizeof(Link) - sizeof(Inboxes) + Inboxes::kFrontBytes);
  list.add(requests_.data(), 2 * kCacheLineBytes);
  list.add(static_cast<const void*>(urgent_.reads.data()), 1);
  if (socket_) socket_->list_state(list);
}

void Link::add_stats(LinkStats& total) {
  const std::lock_guard lock(lock_);
  total.requests += stats_.requests;
  total.replies += stats_.replies;
  total.hedged_reads += stats_.hedged_reads;
  total.bytes_sent += stats_.bytes_sent;
  total.bytes_received += stats_.bytes_received;
}

}  // namespace farheap::client
