// A runtime's one thread. It runs jobs and chores, and the streams unless other threads do.
//
// While it has the streams, it polls if it is well used, because a wake-up could put it on a core
// that is serving queries. Once other threads have relieved it of them, every core is such a one.
// It then sleeps, and only looks at its work now and then.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "farheap/task.hpp"
#include "runtime/demand.hpp"
#include "runtime/job.hpp"
#include "runtime/partitions/roster.hpp"
#include "runtime/stream_roles.hpp"

namespace farheap::runtime {

class Background {
 public:
  /// Of this process's background threads. One that has begun and not ended surely exists.
  struct Census {
    int begun = 0;
    int ended = 0;

    int running() const { return begun - ended; }
    bool operator==(const Census&) const = default;
  };
  static Census census();

  explicit Background(const Roster& roster);
  Background(const Background&) = delete;
  Background& operator=(const Background&) = delete;
  ~Background() { stop(); }

  StreamRoles& streams() { return streams_; }
  /// Its callbacks may run on any thread, beside chores and the steps of a plain `Job`.
  transport::EventLoop& loop() { return streams_.loop(); }
  /// Whether this thread's work now takes time from queries.
  bool is_relieved() const { return is_relieved_.load(std::memory_order_relaxed); }
  Demand& demand() { return demand_; }

  /// Makes sure that the job is stepped within a few milliseconds. Nearly free if it already is.
  void keep_awake(Job& job) {
    if (job.rouse()) list(job);
  }
  void keep_awake(LoopJob& job) {
    if (job.rouse()) list(job);
  }
  /// The same, but at once, unless that would wake this thread while it is relieved.
  void wake(Job& job) {
    keep_awake(job);
    if (!is_relieved()) loop().wake();
  }
  void wake(LoopJob& job) {
    keep_awake(job);
    loop().wake();
  }
  /// Inside a `call`: never steps the job again.
  void retire(Job& job) { jobs_.retire(job); }
  void retire(LoopJob& job) { streams_.jobs().retire(job); }

  /// Runs `chore` as a task, so it may wait. It must not throw.
  void spawn(std::function<void()> chore);
  /// Has the chores polled at once, for a thread that has ended the wait of one.
  void wake_chores() {
    add_errand(Haste::kAtOnce, [] {});
  }
  /// Runs `action` on the background thread with the loop's role, after all that has been posted to
  /// the loop, and waits for it.
  void call(FunctionRef<void()> action);
  /// On the background thread: runs `action` there, no earlier than that. There is only one alarm.
  void set_alarm(Instant when, std::function<void()> action);
  void stop();
  bool is_this_thread() const { return std::this_thread::get_id() == id_; }

 private:
  using Actions = std::vector<std::function<void()>>;
  enum class Haste : std::uint8_t { kAtNextLook, kAtOnce };

  void list(Job& job);
  void list(LoopJob& job);
  void add_errand(Haste haste, std::function<void()> errand);

  void run();
  /// Each returns whether it did anything.
  bool try_run_streams();
  bool run_own_work(Instant now);
  bool run_errands();
  bool try_sleep_in_loop(Instant now);
  void nap(Duration time);

  const Roster& roster_;
  StreamRoles streams_;
  std::atomic<std::thread::id> id_;
  std::atomic<bool> is_relieved_{false};
  std::atomic<bool> stopping_{false};
  Demand demand_;

  alignas(kCacheLineBytes) std::mutex errands_mutex_;
  std::condition_variable called_;
  Actions errands_;
  std::atomic<bool> has_errands_{false};

  // The thread's own.
  JobList jobs_;
  TaskGroup chores_;
  Actions calls_;
  Instant alarm_at_ = Instant::max();
  std::function<void()> alarm_;

  std::thread thread_;
};

}  // namespace farheap::runtime
