#include "server/replica/stop_request.hpp"

#include <fmt/core.h>

namespace farheap::server {

protocol::OperatorCall StopRequest::next_call() const {
  return {"server.stop", fmt::format(R"({{"server": "{:016x}"}})", self_)};
}

void StopRequest::answered(const protocol::OperatorReply& reply) {
  if (reply.verdict == protocol::Verdict::kOk) {
    granted_ = true;
  } else if (reply.verdict != protocol::Verdict::kNotLeader) {
    waiting_for_ = reply.body;
  }
}

}  // namespace farheap::server
