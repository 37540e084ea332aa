// A server's side of stopping without loss: it keeps serving, and asks the coordinators with each
// heartbeat, until their leader has moved its shards and lets it go.
#pragma once

#include <string>

#include "protocol/control.hpp"

namespace farheap::server {

class StopRequest {
 public:
  explicit StopRequest(protocol::ServerId self) : self_(self) {}

  protocol::OperatorCall next_call();
  /// For replies from a coordinator that the server obeys.
  void answered(const protocol::OperatorReply& reply);

  /// A server that holds nothing waits only ten seconds for a leader that is not there.
  bool may_leave(bool holds_shards) const;
  /// For the log.
  const std::string& waiting_for() const { return waiting_for_; }

 private:
  protocol::ServerId self_;
  std::uint32_t unanswered_calls_ = 0;  // Unlike a time, this does not run on through a pause.
  bool granted_ = false;
  std::string waiting_for_ = "no leading coordinator has answered";
};

}  // namespace farheap::server
