// Stops the thread that made it now and then, at whatever instruction it has reached, as a host
// that takes a core away does. A timer's signal comes, and its handler spins.
#pragma once

#include <ctime>

#include "base/clock.hpp"

namespace farheap::bench {

class ThreadStalls {
 public:
  ThreadStalls(Duration first_after, Duration period, Duration length);
  ThreadStalls(const ThreadStalls&) = delete;
  ThreadStalls& operator=(const ThreadStalls&) = delete;
  ~ThreadStalls() { timer_delete(timer_); }

 private:
  timer_t timer_{};
};

}  // namespace farheap::bench
