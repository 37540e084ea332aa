// A set of links that are polled together.
#pragma once

#include <atomic>

#include "client/reader/link.hpp"
#include "client/reader/pace.hpp"

namespace farheap::client {

/// Thread-safe, but calls of `add` and `remove` must take turns.
class Lane {
 public:
  void add(Link& link);
  /// The link must outlive the lane, because a thread may still be looking at it.
  void remove(const Link& link);

  /// Sends what is queued, with no gathering.
  void send_now(Instant now);
  Instant next_due(Instant now, Pace pace) const;
  /// A hint that `poll` is about to find something to do.
  void expect_poll() const;
  Polled poll(Instant now, Pace pace);
  /// Polls the links that have sent nothing since then. True if any reply came.
  bool poll_quiet_links(Instant now, Instant since);
  bool has_work() const;
  /// Whether a thread seems to have stopped while it was serving one of the links.
  bool is_held_up(Instant now) const;
  /// How many links are sending often.
  int active_links(Instant now) const;
  /// `Duration::max()` if it has no link.
  Duration shortest_round_trip() const;

 private:
  Pace fitted(Pace pace, Instant now) const;
  Polled serve_one(Instant now, Pace pace);
  template <class Filter>
  Polled poll_if(Filter wanted, Instant now, Pace pace);

  std::atomic<Link*> links_{nullptr};
};

}  // namespace farheap::client
