#include "server/replica/stop_request.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/disk_id.hpp"

namespace farheap::server {

bool StopRequest::give_up_failed_disk() {
  Archive* archive = holdings_.archive();
  if (archive == nullptr || archive->is_given_up()) return false;
  const Log::Health health = archive->log().health();
  // A full disk holds back the request itself.
  if (health == Log::Health::kFull && has_long_gone_unanswered())
    archive->log().stop_awaiting_room();
  if (health != Log::Health::kFailed) return false;
  archive->give_up();
  unanswered_calls_ = 0;
  return true;
}

bool StopRequest::has_disk() const {
  return protocol::has_disk(holdings_.self()) && !holdings_.has_given_up_disk();
}

bool StopRequest::has_long_gone_unanswered() const {
  constexpr unsigned kMostUnansweredCalls = 10'000 / protocol::kHeartbeatIntervalMs;
  return unanswered_calls_ > kMostUnansweredCalls;
}

bool StopRequest::may_leave() const {
  if (granted_) return true;
  if (!has_long_gone_unanswered()) return false;
  if (holds_heaps()) return has_disk() && is_refused_;
  return protocol::has_disk(holdings_.self()) || is_refused_;
}

bool StopRequest::holds_heaps() const {
  const auto heaps = holdings_.heaps();
  return std::ranges::any_of(*heaps, [this](const auto& heap) {
    const auto record = heap->record();
    return !record->removed && record->address_of(holdings_.self()) != nullptr;
  });
}

void StopRequest::refused(const std::string& why) {
  is_refused_ = true;
  waiting_for_ = why;
  if (!has_disk() && holds_heaps())
    waiting_for_ += ". Its memory may hold the last copies of heaps: SIGKILL gives them up";
}

protocol::OperatorCall StopRequest::next_call() {
  ++unanswered_calls_;
  return {"server.stop", fmt::format(R"({{"server": "{:016x}"}})", holdings_.self())};
}

void StopRequest::answered(const protocol::OperatorReply& reply) {
  if (reply.verdict == protocol::Verdict::kOk) {
    granted_ = true;
  } else if (reply.verdict != protocol::Verdict::kNotLeader) {
    unanswered_calls_ = 0;
    is_refused_ = false;
    waiting_for_ = reply.body;
  }
}

}  // namespace farheap::server
