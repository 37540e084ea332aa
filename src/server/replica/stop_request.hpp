// A server's side of stopping without loss: it keeps serving, and asks the coordinators with each
// heartbeat, until their leader has moved its shards and lets it go.
#pragma once

#include <string>

#include "protocol/control.hpp"

namespace farheap::server {

class StopRequest {
 public:
  explicit StopRequest(protocol::ServerId self) : self_(self) {}

  protocol::OperatorCall next_call() const;
  /// For replies from a coordinator that the server obeys.
  void answered(const protocol::OperatorReply& reply);

  /// Even a server that holds nothing needs a leader's word: a record that gives it a new heap's
  /// shards may have been stored, and not have reached it.
  bool may_leave() const { return granted_; }
  /// For the log.
  const std::string& waiting_for() const { return waiting_for_; }

 private:
  protocol::ServerId self_;
  bool granted_ = false;
  std::string waiting_for_ = "no leading coordinator has answered";
};

}  // namespace farheap::server
