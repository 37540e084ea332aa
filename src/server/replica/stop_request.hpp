// A server's side of stopping without loss: it keeps serving, and asks the coordinators with each
// heartbeat, until their leader has moved its shards and lets it go.
#pragma once

#include <string>

#include "protocol/control.hpp"
#include "server/replica/holdings.hpp"

namespace farheap::server {

class StopRequest {
 public:
  explicit StopRequest(const Holdings& holdings) : holdings_(holdings) {}

  /// Before each heartbeat. Returns true when it has just given up a failed disk, or one that stays
  /// full. Messages have been dropped since the failure, so each link to a coordinator must then
  /// start again.
  bool give_up_failed_disk();
  /// Once for each heartbeat.
  protocol::OperatorCall next_call();
  /// For replies from a coordinator that the server obeys.
  void answered(const protocol::OperatorReply& reply);

  /// A coordinator has turned the server away, so no leader may ever answer.
  void refused(const std::string& why);
  /// Even a server that holds nothing needs a leader's word: a record that gives it a new heap's
  /// shards may have been stored, and not have reached it. One with a disk can take those up when
  /// it is back, and so waits only a while for a leader. So does a refused one, if it loses
  /// nothing.
  bool may_leave() const;
  /// For the log.
  const std::string& waiting_for() const { return waiting_for_; }

 private:
  bool has_long_gone_unanswered() const;
  bool has_disk() const;
  bool holds_heaps() const;

  const Holdings& holdings_;
  unsigned unanswered_calls_ = 0;
  bool granted_ = false;
  bool is_refused_ = false;
  std::string waiting_for_ = "no leading coordinator has answered";
};

}  // namespace farheap::server
