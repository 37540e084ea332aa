// Composes what a server tells the coordinators about itself. It waits for no worker, so a busy
// server still sounds alive.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "base/rota.hpp"
#include "farheap/function_ref.hpp"
#include "server/replica/holdings.hpp"

namespace farheap::server {

class Reporter {
 public:
  /// A heartbeat whose lists are encoded already (heartbeat_lists.hpp).
  struct SplitHeartbeat {
    protocol::Heartbeat rest;
    std::shared_ptr<const std::string> lists;
  };

  explicit Reporter(Holdings& holdings, bool forwarded = false)
      : holdings_(holdings), forwarded_(forwarded) {}

  /// Lists the heaps that have changed since the last call. Send it on every open link.
  protocol::Heartbeat heartbeat(Instant now, FunctionRef<void()> give_way = [] {});
  /// The same. It encodes the lists only if they have changed.
  SplitHeartbeat split_heartbeat(Instant now, FunctionRef<void()> give_way = [] {});
  /// Lists every heap as of the last `heartbeat()`. Send it on a new link, after `Join`.
  protocol::Heartbeat full_heartbeat() const;
  /// Covers the time since the last call. Empty if the server was about idle.
  std::optional<protocol::LoadReport> load_report(Instant now, FunctionRef<void()> give_way);
  /// Empty unless one is due, and some heap has been used.
  std::optional<protocol::TrafficReport> traffic_report(Instant now, FunctionRef<void()> give_way);

 private:
  struct Reported {
    protocol::HeapReport report;
    std::optional<Instant> last_active;
    protocol::CopyReports copies;  // As of the report, or later.
    /// They say only that they have been idle, which stays true of the epochs before the report's.
    bool are_only_idle = false;
    std::int64_t kept_for_silent_bytes = 0;
  };

  /// A heartbeat but for `add_copies`.
  protocol::Heartbeat gather(Instant now, FunctionRef<void()> give_way);
  protocol::Heartbeat totals() const;
  /// What every heartbeat repeats, of the server and its copies.
  void add_standing(protocol::Heartbeat& beat) const;
  /// Adds what is in `reported_`.
  void add_copies(protocol::Heartbeat& beat) const;
  void report_on_copies(const HeapCopy& heap, Reported& last, FunctionRef<void()> give_way);
  void count_kept_for_silent();
  void measure_load(Instant now);

  Holdings& holdings_;
  const bool forwarded_;
  std::map<protocol::HeapId, Reported> reported_;
  Rota idle_heaps_;
  std::shared_ptr<const std::string> lists_;  // Null once the copies in `reported_` have changed.
  // What else they were made of.
  std::vector<protocol::FillReport> listed_fills_;
  protocol::CopyReports listed_copies_;
  std::uint64_t drop_count_ = 0;  // As of before those reports.
  Instant load_reported_at_;
  Instant traffic_reported_at_;
  Instant measured_at_;
  std::uint64_t busy_ns_ = 0;
  std::uint64_t awake_ns_ = 0;
  std::uint64_t starved_ns_ = 0;
  std::uint32_t busy_percent_ = 0;
};

}  // namespace farheap::server
