#include "server/net/read_port.hpp"

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

namespace farheap::server {
namespace {

using transport::DatagramRequest;

/// The most that are answered before the socket is looked at again.
constexpr std::size_t kTurnRequests = 6;
constexpr int kMaxReceivesPerTurn = 4;
/// Beyond this, the oldest request is dropped: its client has asked the other copy by then.
constexpr std::size_t kMaxWaiting = 512;
/// About a full turn. A stand-in finds nothing of the port in its cache, so helping sooner costs a
/// busy server more than it saves.
constexpr Duration kLongestAbsence = std::chrono::microseconds(35);
/// What comes this soon after an empty look is probably alone.
constexpr Duration kLoneRequestTime = std::chrono::microseconds(10);

}  // namespace

ReadPort::ReadPort(const transport::Endpoint& address, transport::FaultInjector& faults,
                   WorkerCounts& counts)
    : socket_(address, faults), counts_(counts), reads_(counts) {}

void ReadPort::add_channel(const transport::ChannelKeys& keys, Owner owner,
                           const std::string& client_name) {
  const std::lock_guard hold(lock_);
  const std::span heaps_start(reinterpret_cast<const char*>(owner.heap.get()), 2 * kCacheLineBytes);
  socket_.add_channel(keys, &(channels_[keys.id] = {std::move(owner)}), client_name, heaps_start);
}

void ReadPort::remove_channel(transport::ChannelId id) {
  const std::lock_guard hold(lock_);
  for (auto* queue : {&light_, &heavy_, &parked_}) {
    std::erase_if(*queue, [id](const Waiting& waiting) { return waiting.path.channel == id; });
  }
  socket_.remove_channel(id);
  channels_.erase(id);
}

void ReadPort::time_reads() {
  socket_.time_replies([this](Duration took) {
    const auto& bounds = WorkerCounts::kReadTimeBoundsUs;
    const auto slower = std::ranges::count_if(
        bounds, [took](int bound_us) { return took > std::chrono::microseconds(bound_us); });
    counts_.reads_by_time[slower].add(1);
    counts_.read_time_ns.add(std::chrono::nanoseconds(took).count());
  });
}

void ReadPort::set_busy_percent(std::uint8_t percent) {
  if (busy_percent_.load(std::memory_order_relaxed) == percent) return;
  busy_percent_.store(percent, std::memory_order_relaxed);
}

bool ReadPort::serve(Instant now) {
  if (has_reply_due(now)) socket_.flush();
  // Idle workers poll this cache line, so it is written only when the deadline is getting close.
  const Instant look_by = look_by_.load(std::memory_order_relaxed);
  if (look_by < now + kLongestAbsence * 3 / 4 || look_by == Instant::max()) {
    look_by_.store(now + kLongestAbsence, std::memory_order_relaxed);
  }
  if (!lock_.try_lock()) return false;
  bool found = take_turn(now, *this);
  if (flash_lane_ != nullptr && !parked_.empty()) found = answer_parked() || found;
  lock_.unlock();
  socket_.flush();
  return found;
}

bool ReadPort::stand_in(ReadPort& other, Instant now) {
  const auto is_due = [&] { return now >= other.look_by_.load(std::memory_order_relaxed); };
  if (!is_due() || !other.lock_.try_lock()) return false;
  bool found = false;
  if (is_due()) {
    found = other.take_turn(now, *this);
    if (!found) other.look_by_.store(now + kLongestAbsence / 2, std::memory_order_relaxed);
  }
  other.lock_.unlock();
  socket_.flush();
  return found;
}

bool ReadPort::close() {
  const std::lock_guard hold(lock_);
  look_by_.store(Instant::max(), std::memory_order_relaxed);
  return light_.empty() && heavy_.empty() && parked_.empty();
}

bool ReadPort::take_turn(Instant now, ReadPort& by) {
  std::span<const DatagramRequest> requests = socket_.receive(now >= alone_until_);
  alone_until_ = requests.empty() ? now + kLoneRequestTime : Instant();
  const std::size_t waiting = requests.size() + light_.size() + heavy_.size();
  if (waiting > 0) shares_.observe(now, waiting);
  if (waiting > requests.size() || waiting > kTurnRequests) {
    hold(requests);
    for (int i = 1; i < kMaxReceivesPerTurn && requests.size() == transport::DatagramServer::kBatch;
         ++i) {
      hold(requests = socket_.receive());
    }
    answer_held(by);
  } else if (waiting > 0) {
    for (const DatagramRequest& request : requests) {
      shares_.admit(static_cast<Channel*>(request.context)->share);
    }
    answer(requests, by);
  }
  counts_.rejected_datagrams.add(socket_.counters().rejected - counts_.rejected_datagrams.get());
  return waiting > 0;
}

void ReadPort::hold(std::span<const DatagramRequest> requests) {
  for (const DatagramRequest& request : requests) {
    auto* channel = static_cast<Channel*>(request.context);
    std::deque<Waiting>& queue = shares_.admit(channel->share) ? light_ : heavy_;
    if (queue.size() == kMaxWaiting) {
      queue.pop_front();
      counts_.shed_requests.add(1);
    }
    queue.push_back({channel, request.path, {request.message.begin(), request.message.end()}});
  }
}

void ReadPort::park(const DatagramRequest& request, const ReadPort& by) {
  if (parked_.size() == FlashQueue::kMostUnderWay) {
    parked_.pop_front();
    counts_.shed_requests.add(1);
  }
  parked_.push_back({static_cast<Channel*>(request.context),
                     request.path,
                     {request.message.begin(), request.message.end()}});
  // What a stand-in has asked for goes to its own lane.
  if (&by != this) parked_at_progress_.reset();
}

// One turn's worth, so that reads from memory do not wait for a whole round.
bool ReadPort::answer_parked() {
  RecordReader& reader = flash_lane_->flash()->reader;
  reader.poll();
  if (untried_ == 0) {
    if (std::exchange(parked_at_progress_, reader.progress()) == reader.progress()) return false;
    untried_ = parked_.size();
  }
  const std::size_t before = parked_.size();
  const std::size_t count = std::min({untried_, before, kTurnRequests});
  untried_ -= count;
  std::array<Waiting, kTurnRequests> taken;
  std::array<DatagramRequest, kTurnRequests> turn;
  for (std::size_t i = 0; i < count; ++i, parked_.pop_front()) {
    const Waiting& next = taken[i] = std::move(parked_.front());
    turn[i] = {{next.message.data(), next.message.size()}, next.channel, next.path};
  }
  answer(std::span(turn).first(count), *this);
  return parked_.size() < before;
}

void ReadPort::answer_held(ReadPort& by) {
  // Heavy clients keep one place in each turn, so they are never starved.
  const std::size_t light = std::min(light_.size(), kTurnRequests - 1);
  const std::size_t heavy = std::min(heavy_.size(), kTurnRequests - light);
  std::array<DatagramRequest, kTurnRequests> turn;
  for (std::size_t i = 0; i < light + heavy; ++i) {
    const Waiting& next = i < light ? light_[i] : heavy_[i - light];
    turn[i] = {{next.message.data(), next.message.size()}, next.channel, next.path};
  }
  answer(std::span(turn).first(light + heavy), by);
  light_.erase(light_.begin(), light_.begin() + static_cast<std::ptrdiff_t>(light));
  heavy_.erase(heavy_.begin(), heavy_.begin() + static_cast<std::ptrdiff_t>(heavy));
}

void ReadPort::answer(std::span<const DatagramRequest> requests, ReadPort& by) {
  std::array<std::optional<std::size_t>, kTurnRequests> numbers;
  by.reads_.clear();
  for (const DatagramRequest& request : requests) {
    __builtin_prefetch(static_cast<Channel*>(request.context)->owner.heap.get());
  }
  for (std::size_t i = 0; i < requests.size(); ++i) {
    numbers[i] =
        by.reads_.add(static_cast<Channel*>(requests[i].context)->owner, requests[i].message);
  }

  protocol::LoadSignal signal = shares_.signal();
  signal.busy_percent = busy_percent_.load(std::memory_order_relaxed);
  for (std::size_t i = 0; i < requests.size(); ++i) {
    const std::optional<std::size_t> number = numbers[i];
    if (!number) continue;
    if (by.flash_lane_ != nullptr && !by.reads_.load_values(*number, *by.flash_lane_)) {
      park(requests[i], by);
      continue;
    }
    const std::string_view reply = by.reads_.answer(*number, signal);
    shares_.charge_reply(static_cast<Channel*>(requests[i].context)->share, reply.size());
    socket_.reply(requests[i].path, reply, by.socket_);
  }
}

}  // namespace farheap::server
