// A set of links that are polled together, and which core serves each of them.
//
// A packet costs its core about 10 us, so whoever has nothing else to do serves any link that is
// due. Busy cores share the links out among themselves, and a lone one leaves them all to the
// background thread.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>

#include "client/reader/busy_cores.hpp"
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
  Polled poll(Instant now, Pace pace);
  /// Polls the links that have sent nothing since then. This and the next two return whether any
  /// reply came.
  bool poll_quiet_links(Instant now, Instant since);
  /// For the background thread: polls in place of a lone busy thread, if there is one.
  bool stand_in(Instant now);
  /// For the background thread, while it is idle: polls if any core is busy.
  bool help(Instant now);
  bool has_work() const;
  /// `Duration::max()` if it has no link.
  Duration shortest_round_trip() const;

 private:
  /// The core of each link that is in use.
  using Attendants = absl::InlinedVector<int, 16>;

  Attendants attendants() const;
  void relieve_busiest(int core, Instant now, Duration gather_time);
  bool serve_one(Instant now, Duration gather_time);
  Polled poll_attended(int core, Instant now, Duration gather_time);
  template <class Filter>
  bool poll_if(Filter wanted, Instant now, Duration gather_time);

  std::atomic<Link*> links_{nullptr};
  BusyCores busy_cores_;
  std::atomic<Link*> next_to_serve_{nullptr};
};

}  // namespace farheap::client
