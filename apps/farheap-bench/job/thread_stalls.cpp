#include "job/thread_stalls.hpp"

#include <absl/time/time.h>
#include <unistd.h>

#include <chrono>
#include <csignal>

#include "base/spin_lock.hpp"
#include "base/system_error.hpp"

namespace farheap::bench {

ThreadStalls::ThreadStalls(Duration first_after, Duration period, Duration length) {
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = [](int, siginfo_t* signal, void*) {
    const Instant end = Clock::now() + std::chrono::microseconds(signal->si_value.sival_int);
    while (Clock::now() < end) cpu_relax();
  };
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event.sigev_value.sival_int = static_cast<int>(length / std::chrono::microseconds(1));
  event._sigev_un._tid = gettid();
  const itimerspec times{absl::ToTimespec(absl::FromChrono(period)),
                         absl::ToTimespec(absl::FromChrono(first_after))};
  if (sigaction(SIGRTMIN, &action, nullptr) != 0 ||
      timer_create(CLOCK_MONOTONIC, &event, &timer_) != 0 ||
      timer_settime(timer_, 0, &times, nullptr) != 0) {
    throw_errno("cannot set a timer for stalls");
  }
}

}  // namespace farheap::bench
