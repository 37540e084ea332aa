// A thin layer over epoll: descriptors, timers, and work handed in by other threads.
//
// One thread at a time runs a loop. Only post(), wake(), stop() and the sending of slices are for
// others, and the first three make no system call unless the loop is asleep. Timers, watchers and
// connections belong to the thread that runs it, may be destroyed from any callback (their own
// too), and must not outlive it.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"
#include "transport/send_board.hpp"

namespace farheap::transport {

class Timer;
class Watcher;

class EventLoop {
 public:
  static constexpr Duration kForever = Duration::max();

  EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  /// Waits up to `timeout` for work, does one bounded slice of it, and says whether there was any.
  /// A zero timeout polls, at the cost of one system call.
  bool run_once(Duration timeout);
  /// Polls, but leaves slices to `send_slice`.
  bool run_without_sending();
  /// The same, for a thread that has only microseconds to spare.
  bool run_briefly();
  /// A callback asks this before long work. If true, it must leave that work ready for a later run.
  bool puts_off_long_work() {
    has_put_off_work_ = has_put_off_work_ || is_brief_;
    return is_brief_;
  }
  bool is_brief() const { return is_brief_; }
  /// Whether something waits for a run that is not brief.
  bool has_put_off_work() const { return has_put_off_work_; }
  /// Runs until stop().
  void run();

  void stop();
  /// Runs `task` on the loop's thread, in the order of posting.
  void post(std::function<void()> task);
  /// Makes the current or the next run_once() return without sleeping.
  void wake();

  /// Whether any connection with `shares_sending` has bytes to send. Only run_once() and this next
  /// call send those.
  bool has_slices_to_send() const { return send_board_.listed() != 0; }
  bool send_slice(std::size_t most_bytes, std::size_t thread_number);
  /// As `SendBoard`'s.
  bool has_sending_step_for(std::size_t thread_number, Instant now) const {
    return send_board_.has_step_for(thread_number, now);
  }
  bool take_sending_step(std::size_t most_bytes, std::size_t thread_number, Instant now);

 private:
  friend class Stream;
  friend class Timer;
  friend class Watcher;
  using TimerQueue = std::multimap<Instant, Timer*>;
  struct Watch;
  enum class State : std::uint8_t { kAwake, kAsleep, kWoken };

  void leave_slices_to_loop();
  bool run_callbacks(Duration timeout);
  bool run_timers();
  bool run_watchers(Duration timeout);
  bool run_posted();

  SendBoard send_board_;
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  TimerQueue timers_;
  /// One for all connections stays in the cache.
  std::vector<char> send_buffer_;
  bool is_brief_ = false;
  bool has_put_off_work_ = false;
  /// Watches that ended in this turn. Events already fetched may still name them.
  std::vector<std::unique_ptr<Watch>> ended_watches_;

  std::atomic<State> state_{State::kAwake};
  std::atomic<bool> stopping_{false};
  std::atomic<bool> has_posted_{false};
  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_;
};

/// Calls back on the loop at a set time. Starting it again replaces the earlier time.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  void start_at(Instant when);
  void start_after(Duration delay) { start_at(Clock::now() + delay); }
  /// Repeats until cancelled. Ticks that a stall swallowed are not made up.
  void start_every(Duration period);
  void cancel();
  bool pending() const { return position_ != loop_.timers_.end(); }

 private:
  friend class EventLoop;
  void fire();

  EventLoop& loop_;
  std::shared_ptr<std::function<void()>> callback_;
  EventLoop::TimerQueue::iterator position_;
  EventLoop::TimerQueue::node_type spare_node_;  // So that restarting allocates nothing.
  Duration period_{};
};

/// Calls back in each turn while a descriptor is ready. Destroy it before closing the descriptor.
class Watcher {
 public:
  struct Events {
    bool readable = false;
    bool writable = false;
    bool operator==(const Events&) const = default;
  };

  /// Starts by watching for input. An error or a hang-up counts as both readable and writable.
  Watcher(EventLoop& loop, int fd, std::function<void(Events)> callback);
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;
  ~Watcher();

  /// Watching for nothing takes the descriptor out of epoll, which makes each arriving packet
  /// cheaper for a thread that polls the socket itself.
  void watch(Events wanted);

 private:
  EventLoop& loop_;
  std::unique_ptr<EventLoop::Watch> watch_;
};

}  // namespace farheap::transport
