// Decides when an idle worker stops polling and sleeps, and measures how busy it is.
//
// Polling saves a read the 60 us or more of a wake-up, but only on a core that nobody else wants.
// A worker that finds itself sharing one sleeps at once, and later tries polling again.
#pragma once

#include <cstdint>

#include "base/clock.hpp"
#include "server/replica/holdings.hpp"

namespace farheap::server {

class Pacer {
 public:
  enum class Turn : std::uint8_t { kIdle, kWorked, kRead };

  explicit Pacer(WorkerCounts& counts) : counts_(counts) {}

  /// Accounts for the turn that ends now.
  void end_turn(Instant now, Turn turn);
  bool should_sleep() const { return now_ >= poll_until_; }
  /// A poller that has found nothing for a while offers its core to any thread that waits for it.
  bool should_yield() const { return now_ >= yield_from_; }
  /// Leaves the time since the last turn out of the accounts.
  void woke(Instant now) { now_ = now; }

 private:
  void check_for_rivals();

  WorkerCounts& counts_;
  Instant now_;
  Instant poll_until_;
  Instant yield_from_;
  Instant sharing_until_;
  Duration sharing_for_{};
  Duration awake_{};
  Duration cpu_time_{};
  std::int64_t preemptions_ = 0;
};

}  // namespace farheap::server
