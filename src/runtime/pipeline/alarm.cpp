#include "runtime/pipeline/alarm.hpp"

#include <sys/timerfd.h>

#include <chrono>
#include <utility>

#include "base/system_error.hpp"

namespace farheap::runtime {

Alarm::Alarm()
    : timer_(FileDescriptor::close_on_fork(
          [] { return timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK); })) {
  if (!timer_) throw_errno<Unavailable>("cannot make a loop's descriptor");
}

void Alarm::set(Instant when) {
  using namespace std::chrono_literals;
  if (std::exchange(rings_at_, when) == when) return;
  const Duration time = when == Instant::max() ? Duration::zero() : when.time_since_epoch();
  const itimerspec setting{.it_interval = {}, .it_value = {time / 1s, (time % 1s) / 1ns}};
  // It fails only if the program has closed the descriptor, and then nobody listens.
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace farheap::runtime
