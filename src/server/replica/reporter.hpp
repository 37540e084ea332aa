// Composes what a server tells the coordinators about itself. It waits for no worker, so a busy
// server still sounds alive.
#pragma once

#include <map>
#include <optional>

#include "base/clock.hpp"
#include "server/replica/holdings.hpp"

namespace farheap::server {

class Reporter {
 public:
  explicit Reporter(Holdings& holdings) : holdings_(holdings) {}

  /// Lists the heaps that have changed since the last call. Send it on every open link.
  protocol::Heartbeat heartbeat(Instant now);
  /// Lists every heap as of the last `heartbeat()`. Send it on a new link, after `Join`.
  protocol::Heartbeat full_heartbeat() const;
  /// What each heap's reads have cost since the last call. Empty unless the server is hot.
  std::optional<protocol::ReadLoad> read_load(Instant now);
  /// As of the last `heartbeat()`.
  bool holds_shards() const { return !reported_.empty(); }

 private:
  struct Reported {
    protocol::HeapReport report;
    std::optional<Instant> last_active;
  };

  protocol::Heartbeat totals() const;
  void measure_load(Instant now);

  Holdings& holdings_;
  std::map<protocol::HeapId, Reported> reported_;
  Instant read_load_at_;
  Instant measured_at_;
  std::uint64_t busy_ns_ = 0;
  std::uint32_t busy_percent_ = 0;
};

}  // namespace farheap::server
