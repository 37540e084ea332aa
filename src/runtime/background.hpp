// A runtime's one thread. It runs the streams to the pool, eviction, and chores, in short turns.
//
// It polls while it is well used, because a wake-up could put it on a core that is serving queries,
// and sleeps when it is not.
#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "farheap/task.hpp"
#include "transport/event_loop.hpp"

namespace farheap::runtime {

/// Something that the background thread steps, from when it is woken until it has long been idle.
class Job {
 public:
  enum class Progress : std::uint8_t { kIdle, kWaiting, kWorked };

  virtual ~Job() = default;
  virtual Progress step(Instant now) = 0;
  /// For work that is not worth staying awake for. True if there was any.
  virtual bool use_idle_time(Instant /*now*/) { return false; }

 private:
  friend class Background;
  std::atomic<bool> awake_{false};
  bool retired_ = false;
};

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

  Background();
  Background(const Background&) = delete;
  Background& operator=(const Background&) = delete;
  ~Background() { stop(); }

  transport::EventLoop& loop() { return loop_; }

  /// Makes sure that the job is stepped within a millisecond. Nearly free if it already is.
  void keep_awake(Job& job) {
    if (!job.awake_.load(std::memory_order_relaxed)) list(job);
  }
  /// The same, but at once.
  void wake(Job& job) {
    keep_awake(job);
    loop_.wake();
  }
  /// On the background thread: never steps the job again.
  void retire(Job& job);

  /// Runs `chore` as a task, so it may wait. It must not throw.
  void spawn(std::function<void()> chore);
  /// Runs `action` on the background thread, and waits for it.
  void call(FunctionRef<void()> action);
  void stop();
  bool is_this_thread() const { return std::this_thread::get_id() == id_; }

 private:
  /// What changes on every turn is kept here, away from the lines that other threads read.
  struct Listed {
    Job* job;
    Instant last_active;
  };

  void list(Job& job);
  void unlist(const Job& job);
  void run();
  bool step_jobs(Instant now);
  bool offer_idle_time(Instant now);

  transport::EventLoop loop_;
  std::atomic<std::thread::id> id_;
  std::vector<Listed> jobs_;
  TaskGroup chores_;
  std::atomic<bool> stopping_{false};
  std::thread thread_;
};

}  // namespace farheap::runtime
