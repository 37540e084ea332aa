// Tells a server that waits for its disk from one that is silent, and compares the disks.
//
// A server's heartbeats and acknowledgements wait for its syncs. So once either is late, it is sent
// probes, which it answers at once and again after a sync. If that sync is slow, every other disk
// is timed too. The verdicts that rest on this keep four rules:
//
//  1. A server that answers probes is not silent, however long its disk takes.
//  2. Its disk counts against it only if half of the other servers sync far faster. So disks alone
//     never condemn more than about half of the pool, and disks that slow down together none.
//  3. Its copies then go only to servers that have lately shown such a speed, and never take a
//     shard's last member that answers reads (shard_review.cpp).
//  4. It is then avoided until it has shown a fast sync, so nothing goes to and fro.
#pragma once

#include <map>
#include <optional>

#include "base/clock.hpp"
#include "coordinator/state/actions.hpp"

namespace farheap::coordinator {

struct Server;

/// What the probes on one link have shown.
class DiskPace {
 public:
  /// Empty while the last is unanswered.
  std::optional<protocol::DiskProbe> next_probe();
  void note(const protocol::DiskProbeAnswer& answer, Instant now);
  /// Its disk has cost it its copies. That holds until a sync is fast again.
  void condemn() { is_condemned_ = true; }

  bool is_condemned() const { return is_condemned_; }
  /// Whether it has lately answered a probe.
  bool answers(Instant now) const;
  /// Whether it has lately finished a sync for one.
  bool has_synced(Instant now) const;
  /// The longest of the last few seconds, with the one that is under way.
  Duration sync_time(Instant now) const;

 private:
  /// It stands still during a sync, or a long one would hide the one before.
  Duration period_age(Instant now) const { return sync_began_at_.value_or(now) - period_start_; }

  bool is_condemned_ = false;
  bool awaits_answer_ = false;
  bool awaits_sync_ = false;
  std::optional<Instant> answered_at_;
  std::optional<Instant> sync_began_at_;
  std::optional<Instant> synced_at_;
  Duration longest_{};  // Of those that ended since `period_start_`, and in the period before.
  Duration longest_before_{};
  Instant period_start_;
};

/// As of the last tick.
struct DiskVerdict {
  bool is_slow = false;      // The server is alive, and waits for its disk.
  bool is_outpaced = false;  // That, and rule 2 holds.
  /// Zero for a server that has no disk, or takes no probes. Empty if it has not been shown.
  std::optional<Duration> proven_sync_time;
  Duration sync_time{};

  bool outpaces(const DiskVerdict& slow) const;
};

class DiskWatch {
 public:
  explicit DiskWatch(Actions& actions) : actions_(actions) {}

  /// Renews each server's verdict, and sends the probes that are due.
  void tick(std::map<protocol::ServerId, Server>& servers, Instant now);

 private:
  void probe(std::map<protocol::ServerId, Server>& servers, Instant now);

  Actions& actions_;
  Instant next_round_;
  Instant times_all_until_;
};

}  // namespace farheap::coordinator
