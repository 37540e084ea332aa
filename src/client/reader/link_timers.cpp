// What a link does about requests that are late, and a server that is silent.
#include <algorithm>
#include <bit>
#include <chrono>
#include <mutex>

#include "client/reader/link.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kForgetTime = 10ms;
constexpr Duration kSilenceToReport = 250ms;

}  // namespace

void Link::run_timers(Instant now) {
  Reads to_reroute;
  bool probe = false;
  bool report = false;
  {
    const std::lock_guard lock(lock_);
    if (closed_) return;
    for (std::uint32_t slots = used_slots_; slots != 0; slots &= slots - 1) {
      Request& request = requests_[static_cast<std::size_t>(std::countr_zero(slots))];
      if (now >= request.deadline) on_deadline(request, now, to_reroute);
    }
    if (is_suspect() && now >= probe_at_) {
      probe = true;
      probe_at_ = now + std::clamp<Duration>((now - suspect_since_) / 2, 1ms, 100ms);
      report = now >= report_at_;
      if (report) report_at_ = now + kSilenceToReport;
    }
    publish_state();
  }
  for (Read* read : to_reroute) owner_.reroute(*read, this);
  if (report) sink_.silent(server_);
  if (probe && send_lock_.try_lock()) {
    const std::lock_guard lock(send_lock_, std::adopt_lock);
    RequestBuffer buffer;
    if (socket_) socket_->send(protocol::ReadRequestBuilder(buffer).finish(0));
  }
}

// A late request is first overdue, then hedged as the budget allows, and at last forgotten.
void Link::on_deadline(Request& request, Instant now, Reads& to_reroute) {
  if (request.hedged) {
    for (Read* read : request.reads) read->release();
    request.reads.clear();
    used_slots_ &= ~(1U << request.id % kSlots);
    return;
  }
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
