// Counts how long one caller has waited in vain, against its heap's timeout.
//
// The caller waits in slices. One that ends far too late counts only as planned, since the process
// was stopped meanwhile, and the pool had no chance to be heard.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/clock.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::runtime {

/// A short timeout is meant for the pool, and not for the program's own guards.
inline constexpr Duration kLeastPatienceForGuard = std::chrono::seconds(5);

/// What a caller has waited in line for a lock. A wait that follows at once goes on from there.
struct TimeInLine {
  Duration waited{};
  Instant ended;
};

class Patience {
 public:
  Patience(Duration timeout, Instant now, const TimeInLine& before = {})
      : timeout_(timeout), looked_at_(now) {
    if (now - before.ended < slice()) waited_ = std::min(before.waited, timeout - slice());
  }

  /// When the next slice should end.
  Instant next_look() const { return looked_at_ + std::min(slice(), timeout_ - waited_); }
  void look(Instant now) {
    waited_ += std::min(now - looked_at_, slice() + kMostLateness);
    looked_at_ = now;
  }
  void note_progress() { waited_ = {}; }
  Duration waited() const { return waited_; }
  bool is_spent() const {
    return waited_ >= timeout_ || (caller_ != nullptr && caller_->is_cut_short());
  }

 private:
  static constexpr Duration kMostLateness = std::chrono::milliseconds(100);

  Duration slice() const { return timeout_ / 16; }

  /// A wait's condition may be polled outside its task.
  const Caller* caller_ = running_caller;
  Duration timeout_;
  Instant looked_at_;
  Duration waited_{};
};

}  // namespace farheap::runtime
