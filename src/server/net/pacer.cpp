#include "server/net/pacer.hpp"

#include <sys/resource.h>

#include <algorithm>

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollAfterRead = 2ms;
constexpr Duration kPollAfterWork = 100us;
constexpr Duration kYieldAfter = 30us;
constexpr Duration kCheckEvery = 20ms;
// The server's own other threads and the kernel's take the core a few times in each check.
constexpr std::int64_t kUsualPreemptions = 10;
constexpr Duration kShortestSharing = 100ms;
constexpr Duration kLongestSharing = 3200ms;

Duration duration_of(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

}  // namespace

void Pacer::end_turn(Instant now, Turn turn) {
  const Duration took = now - now_;
  now_ = now;
  if (turn != Turn::kIdle) {
    counts_.busy_ns.add(static_cast<std::uint64_t>(std::chrono::nanoseconds(took).count()));
    yield_from_ = now + kYieldAfter;
    if (now >= sharing_until_) {
      poll_until_ =
          std::max(poll_until_, now + (turn == Turn::kRead ? kPollAfterRead : kPollAfterWork));
    }
  }
  awake_ += took;
  if (awake_ >= kCheckEvery) check_for_rivals();
}

void Pacer::check_for_rivals() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  const Duration cpu_time = duration_of(usage.ru_utime) + duration_of(usage.ru_stime);
  // Time that a hypervisor takes comes with no preemption, and sleeping would not win it back.
  const std::int64_t preemptions = usage.ru_nivcsw - preemptions_;
  const bool shared = preemptions > kUsualPreemptions ||
                      (preemptions > 1 && (cpu_time - cpu_time_) * 4 < awake_ * 3);
  if (now_ >= sharing_until_) {
    sharing_for_ = shared ? std::clamp(2 * sharing_for_, kShortestSharing, kLongestSharing)
                          : sharing_for_ * 7 / 8;
    if (shared) {
      sharing_until_ = now_ + sharing_for_;
      poll_until_ = now_;
    }
  }
  cpu_time_ = cpu_time;
  preemptions_ = usage.ru_nivcsw;
  awake_ = {};
}

}  // namespace farheap::server
