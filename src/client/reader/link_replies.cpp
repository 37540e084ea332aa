// What a link does with a reply: it checks the answers, passes them on, and learns from the trip.
#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "client/reader/link.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::ReadStatus;

constexpr Duration kLongestRoundTrip = 200ms;
/// The first answers of a long reply need not wait for the last to be installed.
constexpr std::size_t kAnswersAtOnce = 12;

}  // namespace

void Link::on_reply(std::string_view reply, Instant now) {
  protocol::ReadReplyParser parser(reply);
  if (!parser.valid()) return;
  std::array<Read*, protocol::kMaxReadItems> room;
  const std::span reads = settle_request(parser, reply.size(), now, room);
  if (reads.empty()) return;
  for (const Read* read : reads) sink_.expect(*read);
  take_followed(parser, reads, now);
  take_answers(parser, reads, now);
}

void Link::take_answers(protocol::ReadReplyParser& reply, std::span<Read*> reads, Instant now) {
  std::array<Answer, kAnswersAtOnce> answers;
  std::size_t count = 0;
  bool intact = true;
  for (Read*& read : reads) {
    protocol::ReadItem item;
    intact = intact && reply.next(item);
    if (read == nullptr) continue;
    if (!intact) item = {.status = ReadStatus::kNotServed};
    if (!is_sound_answer(item, *read)) [[unlikely]] {
      on_no_answer(*std::exchange(read, nullptr), item.status, item.large_bytes);
    } else if (read->claim()) {
      Answer& answer = answers[count++];
      answer.read = read;
      answer.exists = item.status == ReadStatus::kFound;
      answer.value = item.value;
      if (count == kAnswersAtOnce) sink_.answered({answers.data(), std::exchange(count, 0)}, now);
    }
  }
  if (count != 0) sink_.answered({answers.data(), count}, now);
  if (intact) store_if_changed(busy_percent_, reply.busy_percent());
  for (Read* read : reads) {
    if (read != nullptr) read->release();
  }
}

void Link::on_no_answer(Read& read, ReadStatus status, std::size_t large_bytes) {
  if (status == ReadStatus::kDeferred) {
    if (!enqueue(read)) owner_.reroute(read, this);
  } else if (status == ReadStatus::kNotServed && read.retries.fetch_add(1) == 0) {
    // A copy that a repair has just completed may hear of that after this client does.
    owner_.reroute(read, this);
  } else {
    if (status == ReadStatus::kFound) sink_.corrupt(server_, read);
    if (read.claim()) sink_.needs_stream(read, large_bytes);
    read.release();
  }
}

// Returns the request's reads, or none if it is not known.
std::span<Read*> Link::settle_request(const protocol::ReadReplyParser& reply, std::size_t bytes,
                                      Instant now, std::span<Read*> room) {
  lock_.lock(now);
  const std::lock_guard lock(lock_, std::adopt_lock);
  ++stats_.replies;
  stats_.bytes_received += bytes;
  const bool follows_a_pause = now > std::exchange(last_reply_, now) + Condition::kLifetime;
  window_ = std::max<std::uint16_t>(reply.signal().window, 1);
  load_ = reply.signal().load;
  if (load_ != 0 && !has_met_a_queue(now)) queue_heard_at_.store(now, std::memory_order_relaxed);
  trial_.note_reply(reply.id());
  store_if_changed(silent_since_, Instant::max());

  const std::size_t slot = reply.id() % kSlots;
  const bool known = (used_slots_ >> slot & 1U) != 0 && requests_[slot].id == reply.id() &&
                     requests_[slot].reads.size() == reply.count();
  const std::span reads = room.first(known ? reply.count() : 0);
  if (known) {
    Request& request = requests_[slot];
    std::ranges::copy(request.reads, reads.begin());
    for (const Read* read : reads) prefetch_for_write(read);
    request.reads.clear();
    used_slots_ &= ~(1U << slot);
    if (!request.overdue) leave_window(request);
    if (request.hedged && !reads.front()->is_claimed()) hedges_.note_needless_hedge();

    Queue& queue = request.bulk ? bulk_ : urgent_;
    const std::size_t item_bytes = bytes / reads.size();
    queue.mean_item_bytes =
        static_cast<std::uint32_t>((queue.mean_item_bytes * 3 + item_bytes) / 4);
    note_trip(std::clamp<Duration>(now - request.sent, 1us, kLongestRoundTrip), follows_a_pause,
              now);
  } else if (reply.count() != 0 && reply.id() != PathTrial::kRequestId) {
    note_forgotten_reply(now);
  }
  publish_state();
  return reads;
}

// A sample is clipped, because a stall or a late poll says little about the next trip, and all the
// replies that one stall held up count once. A link that has been left alone may have been slow
// only then.
void Link::note_trip(Duration trip, bool follows_a_pause, Instant now) {
  const Duration mean = round_trip();
  const Duration longest = 2 * mean;
  if (!measured_ || (follows_a_pause && trip < mean)) {
    round_trip_.store(trip, std::memory_order_relaxed);
  } else if (trip <= longest || now >= clipped_at_ + longest) {
    if (trip > longest) clipped_at_ = now;
    round_trip_.store(mean + (std::min(trip, longest) - mean) / 8, std::memory_order_relaxed);
  }
  fastest_trip_ = measured_ ? std::min(trip, fastest_trip_ + fastest_trip_ / 256) : trip;
  hedges_.note_trip(trip);
  measured_ = true;
}

// The path is slower than any trip that can be timed. Unless the estimate grows, every read is
// repeated, which makes it slower still.
void Link::note_forgotten_reply(Instant now) {
  if (now < slowed_at_ + std::max<Duration>(patience(), 1ms)) return;
  slowed_at_ = now;
  hedges_.note_trip(std::clamp<Duration>(now - forgotten_sent_at_, {}, kLongestRoundTrip));
  round_trip_.store(std::min(2 * round_trip(), kLongestRoundTrip), std::memory_order_relaxed);
}

}  // namespace farheap::client
