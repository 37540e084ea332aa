// Finds a server that answers, but keeps the owner waiting far longer than the others do.
//
// Every judgment is relative, so a distant or overloaded pool, or a stall of this process, blames
// nobody. Neither does one pause, however long: silence is for the failure detector.
#pragma once

#include <map>

#include "base/clock.hpp"
#include "protocol/object.hpp"

namespace farheap::client {

class LagWatch {
 public:
  /// Notes an answer to a request that should take no time. Returns whether the server is slow.
  bool answered(protocol::ServerId server, Instant asked_at, Instant now);
  void forget(protocol::ServerId server) { servers_.erase(server); }

 private:
  struct Lag {
    Duration latency{};  // Smoothed.
    /// The time spent waiting for late answers, less a quarter of the time that has passed.
    Duration excess{};
    Instant excess_since;
    Instant answered_at;
    Instant late_until;  // Waiting has been counted up to here.

    Duration excess_at(Instant now) const;
  };

  std::map<protocol::ServerId, Lag> servers_;
};

}  // namespace farheap::client
