#include "server/replica/stop_request.hpp"

#include <fmt/core.h>

namespace farheap::server {

protocol::OperatorCall StopRequest::next_call() {
  ++unanswered_calls_;
  return {"server.stop", fmt::format(R"({{"server": "{:016x}"}})", self_)};
}

void StopRequest::answered(const protocol::OperatorReply& reply) {
  if (reply.verdict == protocol::Verdict::kOk) {
    granted_ = true;
  } else if (reply.verdict != protocol::Verdict::kNotLeader) {
    waiting_for_ = reply.body;
    if (reply.verdict == protocol::Verdict::kRetry) unanswered_calls_ = 0;
  }
}

bool StopRequest::may_leave(bool holds_shards) const {
  return granted_ || (!holds_shards && unanswered_calls_ > 10'000 / protocol::kHeartbeatIntervalMs);
}

}  // namespace farheap::server
