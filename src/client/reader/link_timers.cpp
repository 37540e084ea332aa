// What a link does about requests that are late or lost, and a server that is silent.
#include <algorithm>
#include <bit>
#include <chrono>
#include <mutex>
#include <optional>
#include <string>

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
    const std::lock_guard lock(lock_);
    if (closed_) return;
    for (std::uint32_t slots = used_slots_; slots != 0; slots &= slots - 1) {
      Request& request = requests_[static_cast<std::size_t>(std::countr_zero(slots))];
      if (now >= request.deadline) on_deadline(request, now, to_reroute);
    }
    if (now >= trial_.next_try_at()) {
      lost_request = trial_.try_again(now, patience());
      probe = trial_.path_is_bad();
      if (probe) take_queued(to_reroute);
    }
    if (is_suspect() && now >= probe_at_) {
      probe = true;
      probe_at_ = now + std::clamp<Duration>((now - suspect_since_) / 2, 1ms, 100ms);
    }
    if (probe && now >= report_at_) {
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
  if (!send_lock_.try_lock()) return;
  const std::lock_guard lock(send_lock_, std::adopt_lock);
  if (socket_) socket_->send(request);
}

void Link::forget(Request& request, Instant now) {
  if (!trial_.is_running()) {
    RequestBuffer buffer;
    protocol::ReadRequestBuilder again(buffer);
    for (const Read* read : request.reads) FARHEAP_CHECK(again.add(read->container, read->key));
    trial_.start(again.finish(PathTrial::kRequestId), request.id, now);
    if (!is_suspect()) report_at_ = now + kSilenceToReport;
  }
  for (Read* read : request.reads) read->release();
  request.reads.clear();
  used_slots_ &= ~(1U << request.id % kSlots);
}

// A late request is first overdue, then hedged as the budget allows, and at last forgotten.
void Link::on_deadline(Request& request, Instant now, Reads& to_reroute) {
  if (request.hedged) return forget(request, now);
  const bool forced = request.overdue;
  if (!request.overdue) leave_window(request);
  request.overdue = true;
  if (!forced && hedge_tokens_ < kHedgeCost) {
    request.deadline = now + std::max(kForcedHedgeTime, 2 * patience());
    return;
  }
  if (!forced) hedge_tokens_ -= kHedgeCost;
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
  if (last_reply_ < request.sent && !is_suspect()) {
    suspect_.store(true, std::memory_order_relaxed);
    suspect_since_ = now;
    probe_at_ = now + 1ms;
    report_at_ = now + kSilenceToReport;
  }
  if (is_suspect()) take_queued(to_reroute);
}

}  // namespace farheap::client
