// Monotonic time. Protocol state machines take it as an argument and never read it themselves.
#pragma once

#include <chrono>

namespace farheap {

using Clock = std::chrono::steady_clock;
using Instant = Clock::time_point;
using Duration = Clock::duration;

}  // namespace farheap
