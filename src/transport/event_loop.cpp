#include "transport/event_loop.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/check.hpp"
#include "base/system_error.hpp"
#include "base/uncancellable.hpp"
#include "base/units.hpp"

namespace farheap::transport {
namespace {

constexpr std::size_t kEventsPerTurn = 16;
constexpr std::size_t kEventsPerBriefTurn = 1;
constexpr std::size_t kTimersPerBriefTurn = 2;
/// A whole frame of writes goes in one system call.
constexpr std::size_t kWholeSliceBytes = 192 * kKiB;

int wait_for_events(int epoll, std::span<epoll_event> events, Duration timeout) {
  const auto capacity = static_cast<int>(events.size());
  const Uncancellable uncancellable;
  if (timeout <= Duration::zero()) return epoll_wait(epoll, events.data(), capacity, 0);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec limit{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
  return epoll_pwait2(epoll, events.data(), capacity,
                      timeout == EventLoop::kForever ? nullptr : &limit, nullptr);
}

}  // namespace

struct EventLoop::Watch {
  int fd;
  std::function<void(Watcher::Events)> callback;
  Watcher::Events wanted;
};

EventLoop::EventLoop()
    : epoll_(FileDescriptor::close_on_fork([] { return epoll_create1(EPOLL_CLOEXEC); })),
      wake_event_(
          FileDescriptor::close_on_fork([] { return eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK); })) {
  // Edge-triggered, so that the counter never has to be read back.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  if (!epoll_ || !wake_event_ ||
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wake_event_.get(), &event) != 0) {
    throw_errno("cannot make an event loop");
  }
}

EventLoop::~EventLoop() {
  // What these closures own may still cancel timers and end watches.
  posted_.clear();
  while (!ended_watches_.empty()) std::exchange(ended_watches_, {}).clear();
}

bool EventLoop::run_once(Duration timeout) {
  bool worked = run_callbacks(timeout);
  for (std::size_t left = send_board_.listed(); left != 0; --left) {
    worked |= send_board_.send_slice(kWholeSliceBytes, send_buffer_);
  }
  return worked;
}

bool EventLoop::run_without_sending() { return run_callbacks(Duration::zero()); }

bool EventLoop::run_briefly() {
  is_brief_ = true;
  const bool worked = run_callbacks(Duration::zero());
  is_brief_ = false;
  return worked;
}

bool EventLoop::send_slice(std::size_t most_bytes, std::size_t thread_number) {
  if (!has_slices_to_send() || !send_board_.send_slice(most_bytes, thread_number)) return false;
  leave_slices_to_loop();
  return true;
}

bool EventLoop::take_sending_step(std::size_t most_bytes, std::size_t thread_number, Instant now) {
  if (!send_board_.take_step(most_bytes, thread_number, now)) return false;
  leave_slices_to_loop();
  return true;
}

// This thread may never come back for the rest.
void EventLoop::leave_slices_to_loop() {
  if (has_slices_to_send() && state_ == State::kAsleep) wake();
}

bool EventLoop::run_callbacks(Duration timeout) {
  has_put_off_work_ = has_put_off_work_ && is_brief_;
  if (timeout > Duration::zero() && !timers_.empty()) {
    const Instant now = Clock::now();
    timeout = std::min(timeout, std::max(timers_.begin()->first, now) - now);
  }
  bool worked = run_watchers(timeout);
  worked |= run_posted();
  worked |= run_timers();
  if (!ended_watches_.empty()) std::exchange(ended_watches_, {}).clear();
  return worked;
}

void EventLoop::run() {
  while (!stopping_.exchange(false)) run_once(kForever);
}

void EventLoop::stop() {
  stopping_ = true;
  wake();
}

void EventLoop::post(std::function<void()> task) {
  // Waking under the lock lets the task's effects end the loop's life.
  const std::scoped_lock lock(posted_mutex_);
  posted_.push_back(std::move(task));
  has_posted_ = true;
  wake();
}

void EventLoop::wake() {
  if (state_.exchange(State::kWoken) != State::kAsleep) return;
  const Uncancellable uncancellable;
  eventfd_write(wake_event_.get(), 1);
}

bool EventLoop::run_watchers(Duration timeout) {
  State awake = State::kAwake;
  if (timeout > Duration::zero() &&
      (!state_.compare_exchange_strong(awake, State::kAsleep) || has_slices_to_send())) {
    timeout = Duration::zero();
  }
  std::array<epoll_event, kEventsPerTurn> events;
  const int count = wait_for_events(
      epoll_.get(), std::span(events).first(is_brief_ ? kEventsPerBriefTurn : kEventsPerTurn),
      timeout);
  if (count < 0 && errno != EINTR) throw_errno("cannot wait for events (farheap needs Linux 5.14)");
  if (state_.load(std::memory_order_relaxed) != State::kAwake) state_.exchange(State::kAwake);

  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const auto* watch = static_cast<const Watch*>(event.data.ptr);
    if (watch == nullptr || watch->wanted == Watcher::Events{}) continue;
    watch->callback({.readable = (event.events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0,
                     .writable = (event.events & (EPOLLOUT | EPOLLERR | EPOLLHUP)) != 0});
  }
  return count > 0;
}

bool EventLoop::run_posted() {
  if (!has_posted_) return false;
  std::vector<std::function<void()>> tasks;
  {
    const std::scoped_lock lock(posted_mutex_);
    tasks.swap(posted_);
    has_posted_ = false;
  }
  for (const auto& task : tasks) task();
  return true;
}

bool EventLoop::run_timers() {
  if (timers_.empty()) return false;
  const Instant now = Clock::now();
  // The count keeps a timer that restarts itself in the past from holding the loop.
  const std::size_t most = is_brief_ ? kTimersPerBriefTurn : timers_.size();
  std::size_t fired = 0;
  for (; fired < most && !timers_.empty() && timers_.begin()->first <= now; ++fired) {
    timers_.begin()->second->fire();
  }
  return fired != 0;
}

Timer::Timer(EventLoop& loop, std::function<void()> callback)
    : loop_(loop),
      callback_(std::make_shared<std::function<void()>>(std::move(callback))),
      position_(loop.timers_.end()) {}

void Timer::start_at(Instant when) {
  cancel();
  if (spare_node_.empty()) {
    position_ = loop_.timers_.emplace(when, this);
  } else {
    spare_node_.key() = when;
    position_ = loop_.timers_.insert(std::move(spare_node_));
  }
}

void Timer::start_every(Duration period) {
  FARHEAP_CHECK(period > Duration::zero());
  start_after(period);
  period_ = period;
}

void Timer::cancel() {
  period_ = {};
  if (pending()) spare_node_ = loop_.timers_.extract(std::exchange(position_, loop_.timers_.end()));
}

void Timer::fire() {
  if (period_ == Duration::zero()) {
    cancel();
  } else {
    start_every(period_);
  }
  const auto callback = callback_;  // The call may destroy this timer.
  (*callback)();
}

Watcher::Watcher(EventLoop& loop, int fd, std::function<void(Events)> callback)
    : loop_(loop),
      watch_(std::make_unique<EventLoop::Watch>(EventLoop::Watch{fd, std::move(callback), {}})) {
  watch({.readable = true});
}

Watcher::~Watcher() {
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, watch_->fd, nullptr);
  watch_->wanted = {};
  loop_.ended_watches_.push_back(std::move(watch_));
}

void Watcher::watch(Events wanted) {
  if (wanted == watch_->wanted) return;
  int operation = EPOLL_CTL_MOD;
  if (wanted == Events{}) operation = EPOLL_CTL_DEL;
  if (watch_->wanted == Events{}) operation = EPOLL_CTL_ADD;
  epoll_event event{.events = (wanted.readable ? EPOLLIN : 0U) | (wanted.writable ? EPOLLOUT : 0U),
                    .data = {.ptr = watch_.get()}};
  if (epoll_ctl(loop_.epoll_.get(), operation, watch_->fd, &event) != 0) {
    throw_errno("cannot watch a descriptor");
  }
  watch_->wanted = wanted;
}

}  // namespace farheap::transport
