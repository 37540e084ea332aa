// What a link does about requests that are late or lost, and a server that is silent.
//
// Whatever it sends costs the server as much as a read, and an overloaded server makes all of its
// clients late at once. So it repeats little, and more slowly the longer the trouble lasts.
#include <algorithm>
#include <bit>
#include <chrono>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "base/bits.hpp"
#include "base/check.hpp"
#include "client/reader/link.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kForgetTime = 10ms;
// However long round trips have grown, a read then goes over a stream.
constexpr Duration kLongestTimeOnDatagrams = 1s;
constexpr std::uint8_t kNoMoreRetries = 16;
constexpr Duration kSilenceToReport = 250ms;

}  // namespace

void Link::run_timers(Instant now) {
  Reads to_reroute;
  std::string lost_request;
  bool probe = false;
  std::optional<PathFault> report;
  {
    if (!lock_.try_lock(now)) return;
    const std::lock_guard lock(lock_, std::adopt_lock);
    if (closed_) return;
    timed_at_.store(now, std::memory_order_relaxed);
    const auto check_deadline = [&](std::size_t slot) {
      if (now >= requests_[slot].deadline) on_deadline(requests_[slot], now, to_reroute);
    };
    const bool was_suspect = is_suspect();
    for_each_bit(used_slots_, check_deadline);
    if (is_suspect() && !was_suspect) for_each_bit(used_slots_, check_deadline);
    lost_request = trial_.take_turn(now, patience());
    probe = !lost_request.empty() && trial_.path_is_bad();
    if (probe) take_queued(to_reroute);
    if ((is_suspect() || trial_.path_is_bad()) && now >= report_at_) {
      report_at_ = now + kSilenceToReport;
      report = !trial_.path_is_bad()                  ? PathFault::kNotKnown
               : now < last_reply_ + kSilenceToReport ? PathFault::kLosesLargeDatagrams
                                                      : PathFault::kLosesAllDatagrams;
    }
    publish_state();
  }
  for (Read* read : to_reroute) owner_.reroute(*read, this);
  if (report) sink_.silent(server_, *report);
  if (!lost_request.empty()) send_probe(lost_request);
  RequestBuffer buffer;
  if (probe) send_probe(protocol::ReadRequestBuilder(buffer).finish(0));
}

void Link::send_probe(std::string_view request) {
  if (!send_lock_.try_lock(Clock::now())) return;
  const std::lock_guard lock(send_lock_, std::adopt_lock);
  if (socket_) socket_->send(request);
}

void Link::start_trial(const Request& request, Instant now) {
  RequestBuffer buffer;
  protocol::ReadRequestBuilder again(buffer);
  for (const Read* read : request.reads) FARHEAP_CHECK(again.add(read->container, read->key));
  ask_to_follow(again, request.reads);  // It may be a large reply that gets lost.
  trial_.start(again.finish(PathTrial::kRequestId), request.id, now);
  forgotten_sent_at_ = request.sent;
  if (!is_suspect()) report_at_ = now + kSilenceToReport;
}

// While its reads are still wanted, a request is kept if there is room: the server may have it in a
// long queue, and its repeats further back.
void Link::forget(Request& request, Instant now) {
  if (!std::exchange(request.missing, true) && !trial_.is_running()) start_trial(request, now);
  if (std::cmp_less(std::popcount(used_slots_), kSlots / 2) &&
      !std::ranges::all_of(request.reads, &Read::is_claimed)) {
    request.deadline = now + kForgetTime;
    return;
  }
  for (Read* read : request.reads) read->release();
  request.reads.clear();
  used_slots_ &= ~(1U << request.id % kSlots);
}

// When the request may be repeated. If that is now, it has been paid for.
Instant Link::hedge_time(const Request& request, Instant now) {
  // With every copy silent, another try would only join a queue.
  const Instant since = owner_.all_silent_since(*request.reads.front(), *this);
  const Duration silence = request.sent - std::min(since, request.sent);
  const Instant earliest = request.sent + std::min(3 * silence, owner_.longest_wait());
  if (now < earliest) return std::min(earliest, now + std::max(kForcedHedgeTime, silence / 4));
  const int retries = std::min<int>(request.reads.front()->retries, 8);
  if (request.overdue || (retries == 0 && hedges_.try_spend())) return now;
  const Duration wait = std::max({kForcedHedgeTime, 2 * patience(), hedges_.time_to_loss()});
  return now + std::min(wait * (1 << 2 * std::max(retries - 1, 0)), owner_.longest_wait());
}

// A late request is first overdue, then hedged as the budget allows, and at last forgotten.
void Link::on_deadline(Request& request, Instant now, Reads& to_reroute) {
  if (request.hedged) return forget(request, now);
  request.deadline = hedge_time(request, now);
  if (!std::exchange(request.overdue, true)) leave_window(request);
  if (request.deadline <= now) hedge(request, now, to_reroute);
  if (last_reply_ < request.sent && !is_suspect()) become_suspect(now);
  if (is_suspect()) take_queued(to_reroute);
}

// The other requests are behind the overdue one, so they need not each wait as long to be late.
void Link::become_suspect(Instant now) {
  silent_since_.store(now, std::memory_order_relaxed);
  report_at_ = now + kSilenceToReport;
  for_each_bit(used_slots_, [&](std::size_t slot) {
    Request& request = requests_[slot];
    if (request.overdue || request.bulk || request.reads.front()->retries != 0) return;
    request.deadline = std::min(request.deadline, request.sent + round_trip());
  });
}

void Link::hedge(Request& request, Instant now, Reads& to_reroute) {
  request.hedged = true;
  request.deadline = now + std::max(kForgetTime, 4 * patience());
  for (Read* read : request.reads) {
    if (read->is_claimed()) continue;
    read->retain();
    read->retries.fetch_add(1, std::memory_order_relaxed);
    if (now > read->started + kLongestTimeOnDatagrams) read->retries = kNoMoreRetries;
    to_reroute.push_back(read);
    ++stats_.hedged_reads;
  }
}

}  // namespace farheap::client
