#include "client/reader/steering.hpp"

#include <algorithm>

namespace farheap::client {
namespace {

// A server's report is about 10 ms behind its load. Much faster steering would overshoot.
constexpr float kSharePerSecond = 8;
constexpr Duration kLongestRevision = std::chrono::milliseconds(10);
// The preferred copy keeps reads until its pressure is this much higher.
constexpr float kPreference = 0.05F;

bool is_slower(const Condition& one, const Condition& other) {
  return one.round_trip > 2 * other.round_trip + Condition::kSlowMargin;
}

float pull_of_second(const Condition& first, const Condition& second) {
  if (is_slower(first, second)) return 1;
  if (is_slower(second, first)) return -1;
  return first.pressure - second.pressure - kPreference;
}

}  // namespace

void Steering::revise(Instant now, const Condition& first, const Condition& second) {
  const Duration elapsed = now - revised_at_.exchange(now, std::memory_order_relaxed);
  const std::chrono::duration<float> time = std::clamp(elapsed, Duration::zero(), kLongestRevision);
  const float step = kSharePerSecond * time.count() * pull_of_second(first, second);
  set_share(std::clamp(share() + step, 0.0F, 1.0F));
}

}  // namespace farheap::client
