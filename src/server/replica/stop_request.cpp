#include "server/replica/stop_request.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/disk_id.hpp"

namespace farheap::server {

bool StopRequest::may_leave() const {
  constexpr unsigned kMostUnansweredCalls = 10'000 / protocol::kHeartbeatIntervalMs;
  if (granted_) return true;
  if (!protocol::has_disk(holdings_.self()) || unanswered_calls_ <= kMostUnansweredCalls)
    return false;
  const auto heaps = holdings_.heaps();
  return std::ranges::all_of(*heaps, [this](const auto& heap) {
    const auto record = heap->record();
    return record->removed || record->address_of(holdings_.self()) == nullptr;
  });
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
    waiting_for_ = reply.body;
  }
}

}  // namespace farheap::server
