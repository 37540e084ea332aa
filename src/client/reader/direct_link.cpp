#include "client/reader/direct_link.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/check.hpp"
#include "base/pause_point.hpp"
#include "protocol/disk_id.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

// A rest is four times as long as the last, and each timely reply halves the next. So a passing
// stall costs little, and a server that is gone or slow makes few reads late.
constexpr Duration kShortestRest = 100us;
constexpr Duration kLongestRest = 500ms;
constexpr Duration kLongestAvoidance = 2ms;
constexpr std::size_t kDirectAnswersAtOnce = 32;
constexpr Duration kHasteBesideDisk = 65us;
// In the mean request.
constexpr float kFewReads = 1.5F;
constexpr float kManyReads = 3;

}  // namespace

// Until it has been late, a new link must prove quick. A second copy may be far away.
DirectLink::DirectLink(Link& common, LinkOwner& owner, std::uint64_t number)
    : mean_item_bytes_(kFirstItemBytes),
      mean_reads_(kManyReads),
      has_disk_(protocol::has_disk(common.server())),
      next_rest_(kShortestRest),
      round_trip_(kUsualRoundTrip),
      fastest_trip_(Duration::zero()),
      next_serial_((std::uint64_t{kLanes} << 56) + (number << 40)),
      socket_(common.open_sibling()),
      common_(common),
      owner_(owner) {
  window_ = static_cast<std::uint8_t>(std::clamp<std::size_t>(
      socket_->receive_capacity_bytes() / protocol::kMaxReadReplyBytes, 1, kSlots));
}

bool DirectLink::send_due(Instant now, Duration gather_time) {
  const auto is_full = [this] {
    return queued_.size() >= std::min(kFullRequestReads, most_in_a_request(mean_item_bytes_));
  };
  if (queued_.empty() || in_flight_ == window_ ||
      (now < last_sent_ + gather_time_at(busy_percent_, gather_time) && !is_full())) {
    return false;
  }
  do {
    send(now);
  } while (in_flight_ < window_ && is_full());
  plan_looks(now);
  return true;
}

void DirectLink::send(Instant now) {
  if (std::exchange(has_been_late_, false))
    round_trip_ = std::max(round_trip_, owner_.round_trip());
  const auto free = std::ranges::min_element(requests_, {}, [](const Request& each) {
    return std::pair(!each.reads.empty(), !each.is_late);
  });
  FARHEAP_CHECK(free->reads.empty() || free->is_late);
  forget(*free);
  std::array<char, protocol::kMaxReadRequestBytes> buffer;
  protocol::ReadRequestBuilder builder(buffer);
  const std::size_t most = std::min(queued_.size(), most_in_a_request(mean_item_bytes_));
  for (const Read* read : std::span(queued_).first(most)) {
    if (!builder.add(read->container, read->key)) break;
  }
  const auto end = queued_.begin() + static_cast<std::ptrdiff_t>(builder.count());
  free->reads.assign(queued_.begin(), end);
  queued_.erase(queued_.begin(), end);
  free->id = (builder.digest(next_serial_++) * kSlots) + (free - requests_.begin());
  free->sent = last_sent_ = now;
  ++in_flight_;
  mean_reads_ += (static_cast<float>(builder.count()) - mean_reads_) / 32;
  const std::string_view request = builder.finish(free->id);
  add_unshared<std::uint64_t>(requests_sent_, 1);
  add_unshared<std::uint64_t>(bytes_sent_, request.size());
  pause_point("direct.sending");
  socket_->send(request);  // If it is lost, it will be late.
}

// A server's disk takes the core from its worker hundreds of times a second, for about 100 us. A
// thread whose reads go one by one has the time to ask the other copy then, and a busier one has
// not. See journal/flush-beside-a-pause.md.
Duration DirectLink::patience() const {
  const Duration usual = patience_for(round_trip_);
  if (!has_disk_) return usual;
  const float ease = std::clamp((kManyReads - mean_reads_) / (kManyReads - kFewReads), 0.0F, 1.0F);
  return usual - std::chrono::duration_cast<Duration>(ease * kHasteBesideDisk);
}

// An empty look costs half a microsecond or more.
void DirectLink::plan_looks(Instant not_before) {
  Instant oldest = Instant::max();
  std::size_t reads = 0;
  bool has_late = false;
  for (const Request& request : requests_) {
    has_late |= request.is_late;
    if (request.is_late || request.reads.empty()) continue;
    oldest = std::min(oldest, request.sent);
    reads += request.reads.size();
  }
  if (!has_late) forget_at_ = Instant::max();
  receive_at_ = busy_receive_at_ = has_late ? not_before : Instant::max();
  reply_due_at_ = late_at_ = Instant::max();
  if (reads == 0) return;
  // A reply takes about a nanosecond for each byte ahead of it.
  late_at_ =
      oldest + std::min(patience(), owner_.longest_wait()) + 2 * Duration(reads * mean_item_bytes_);
  if (has_late) return;
  receive_at_ = oldest + earliest_trip(fastest_trip_);
  busy_receive_at_ = std::max(receive_at_, not_before);
  reply_due_at_ = std::max(busy_receive_at_, oldest + fastest_trip_);
}

bool DirectLink::may_have_several_replies(Instant now) const {
  const auto may_have_reply = [&](const Request& request) {
    return !request.reads.empty() && now >= request.sent + fastest_trip_;
  };
  return forget_at_ != Instant::max() || std::ranges::count_if(requests_, may_have_reply) > 1;
}

// A request is late only if the socket is empty, so the thread's own absence does not count.
bool DirectLink::look(Instant now, DirectSink& sink) {
  bool answered = false;
  transport::ReceiveBuffer buffer;
  const std::size_t replies = socket_->receive(
      buffer, [&](std::string_view reply) { answered |= on_reply(reply, now, sink); },
      may_have_several_replies(now));
  if (replies == 0 && now >= late_at_) {
    give_up(now, sink);
    answered = true;
  } else if (now >= forget_at_) {
    for (Request& request : requests_) {
      if (request.is_late) forget(request);
    }
  }
  plan_looks(now + look_gap(round_trip_));
  return answered;
}

bool DirectLink::on_reply(std::string_view reply, Instant now, DirectSink& sink) {
  protocol::ReadReplyParser parser(reply);
  Request& request = requests_[parser.id() % kSlots];
  add_unshared<std::uint64_t>(replies_, 1);
  add_unshared<std::uint64_t>(bytes_received_, reply.size());
  if (!parser.valid() || request.reads.empty() || request.id != parser.id() ||
      request.reads.size() != parser.count()) {
    return false;
  }
  std::array<Read*, protocol::kMaxReadItems> room;
  const std::span reads(room.begin(), std::ranges::copy(request.reads, room.begin()).out);
  request.reads.clear();
  const bool is_late = std::exchange(request.is_late, false);
  if (!is_late) sink.expect(reads);

  const Duration trip = std::clamp<Duration>(now - request.sent, 1us, 2 * round_trip_);
  round_trip_ += (trip - round_trip_) / 8;
  fastest_trip_ = fastest_trip_ == Duration::zero()
                      ? trip
                      : std::min(trip, fastest_trip_ + fastest_trip_ / 256);
  mean_item_bytes_ =
      static_cast<std::uint32_t>((mean_item_bytes_ * 3 + reply.size() / reads.size()) / 4);
  if (is_late) [[unlikely]] {
    common_.take_answers(parser, reads, now);
    return true;
  }
  --in_flight_;
  // The shared links keep to the window of a server with a queue, and steer away from it.
  if (parser.signal().load != 0) [[unlikely]] {
    rest(now, kQueueMemory);
  } else {
    next_rest_ = std::max(next_rest_ / 2, kShortestRest);
  }

  std::array<Answer, kDirectAnswersAtOnce> answers;
  std::size_t count = 0;
  bool intact = true;
  for (Read* read : reads) {
    protocol::ReadItem item;
    intact = intact && parser.next(item);
    if (!intact) item = {.status = protocol::ReadStatus::kNotServed};
    if (is_sound_answer(item, *read)) [[likely]] {
      Answer& answer = answers[count++];
      answer.read = read;
      answer.exists = item.status == protocol::ReadStatus::kFound;
      answer.value = item.value;
      if (count == kDirectAnswersAtOnce)
        sink.answered({answers.data(), std::exchange(count, 0)}, now);
    } else {
      on_no_answer(*read, item, sink);
    }
  }
  if (intact) busy_percent_ = parser.busy_percent();
  if (count != 0) sink.answered({answers.data(), count}, now);
  return true;
}

void DirectLink::on_no_answer(Read& read, const protocol::ReadItem& item, DirectSink& sink) {
  if (item.status == protocol::ReadStatus::kDeferred) return enqueue(read);
  if (sink.try_share(read)) common_.on_no_answer(read, item.status, item.large_bytes);
}

// The others are behind the late request, so they go with it.
void DirectLink::give_up(Instant now, DirectSink& sink) {
  has_been_late_ = true;
  if (next_rest_ <= kLongestAvoidance) avoided_until_ = now + next_rest_;
  rest(now, {});
  in_flight_ = 0;
  forget_at_ = now + (4 * patience_for(round_trip_));
  for (Request& request : requests_) {
    if (request.reads.empty() || std::exchange(request.is_late, true)) continue;
    for (Read*& read : request.reads) {
      if (!sink.try_share(*read)) {
        read = nullptr;
        continue;
      }
      read->retain();
      read->retries.store(1, std::memory_order_relaxed);
      add_unshared<std::uint64_t>(late_reads_, 1);
      owner_.reroute(*read, &common_);
    }
  }
  for (Read* read : queued_) {
    if (sink.try_share(*read)) owner_.reroute(*read, &common_);
  }
  queued_.clear();
}

void DirectLink::forget(Request& request) {
  if (std::exchange(request.is_late, false)) {
    for (Read* read : request.reads) {
      if (read != nullptr) read->release();
    }
  }
  request.reads.clear();
}

void DirectLink::rest(Instant now, Duration least) {
  if (now < rests_until_ && least != Duration::zero()) return;
  const Duration length = std::max(next_rest_, least);
  rests_until_ = std::max(rests_until_, now + length);
  next_rest_ = std::min(4 * length, kLongestRest);
}

void DirectLink::forget_reads() {
  queued_.clear();
  for (Request& request : requests_) forget(request);
  in_flight_ = 0;
  plan_looks({});
}

void DirectLink::add_stats(LinkStats& total) const {
  total.requests += requests_sent_.load(std::memory_order_relaxed);
  total.replies += replies_.load(std::memory_order_relaxed);
  total.hedged_reads += late_reads_.load(std::memory_order_relaxed);
  total.bytes_sent += bytes_sent_.load(std::memory_order_relaxed);
  total.bytes_received += bytes_received_.load(std::memory_order_relaxed);
}

}  // namespace farheap::client
