// A set of links that are polled together, and which core serves each of them.
//
// A packet costs its core about 10 us, so a core that attends several links has little time left
// for its own tasks. Links are spread over the busy cores, and a lone one leaves them all to the
// background thread.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>

#include "client/reader/busy_cores.hpp"
#include "client/reader/link.hpp"

namespace farheap::client {

/// Thread-safe, but calls of `add` and `remove` must take turns.
class Lane {
 public:
  void add(Link& link);
  /// The link must outlive the lane, because a thread may still be looking at it.
  void remove(const Link& link);

  void send_ready(Instant now, Pace pace);
  /// True if any reply came.
  bool poll(Instant now, Pace pace);
  /// For the background thread: polls in place of a lone busy thread, if there is one.
  bool stand_in(Instant now);
  bool has_work() const;
  /// `Duration::max()` if it has no link.
  Duration shortest_round_trip() const;

 private:
  /// The core of each link that is in use.
  using Attendants = absl::InlinedVector<int, 16>;

  Attendants attendants() const;
  void relieve_busiest(int core, Instant now, Pace pace);
  Pace for_core(int core, Pace pace) const;

  std::atomic<Link*> links_{nullptr};
  BusyCores busy_cores_;
};

}  // namespace farheap::client
