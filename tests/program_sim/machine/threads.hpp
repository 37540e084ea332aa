// Real threads, of which only one runs at a time. The seed decides which, and for how long.
//
// A thread gives up its turn only inside a call here. Time is the world's: it passes when a thread
// reads the clock, and jumps to the next event when every thread waits. The world's events run on
// whichever thread is passing the time.
#pragma once

#include <pthread.h>
#include <semaphore.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "sim/world/world.hpp"

namespace farheap::sim {

struct Thread {
  std::size_t number = 0;
  pthread_t handle{};
  sem_t turn{};
  std::function<void()> body;
  bool has_ended = false;

  bool is_waiting = false;
  const void* awaited = nullptr;
  std::uint64_t waits = 0;  // Tells the present wait's deadline from earlier ones.

  /// While this is above zero, the thread is not interrupted and its clock stands still.
  int shields = 0;
  /// The model's own code must run as one step, so it is not interrupted where it allocates.
  bool is_in_library = true;
};

/// The odds that a thread is interrupted, where it can be.
struct Interruptions {
  std::uint64_t one_in = 100;
  Duration longest_stall = 1ms;
};

class Threads {
 public:
  Threads(World& world, Interruptions interruptions);

  void use_breakpoints(int per_call) {
    breakpoints_per_call_ = per_call;
    interruptions_.one_in *= 10;  // Or others would seldom end a call during a stall.
  }
  Duration longest_stall() const { return interruptions_.longest_stall; }
  /// Null on a thread that is not simulated.
  static Thread* self() { return running_here; }

  /// Makes the first thread, which `kill_others` spares. The caller is not simulated.
  [[noreturn]] void run(std::function<void()> first);
  Thread& spawn(std::function<void()> body);
  void join(pthread_t handle);
  /// They never run again, and nothing of theirs is unwound.
  void kill_others();

  Instant read_clock();
  /// May let others run, for a moment or for long. `weight` multiplies the odds.
  void maybe_interrupt(std::uint64_t weight = 1);
  /// The thread is about to call the library. See breakpoints.hpp.
  void note_call();
  /// Lets others run for long enough to make a call or two.
  void stall();
  /// How many times a thread could have been interrupted.
  std::uint64_t points() const { return points_; }
  /// Runs `event` at the interruption point that many from now.
  void at_point(std::uint64_t count, std::function<void()> event);

  /// The same, but it counts only the library's own pause points.
  void at_pause_point(std::uint64_t count, std::function<void()> event);
  void pass_pause_point();

  /// Waits until `wake(object)`, or the deadline.
  void wait(const void* object, Instant deadline = Instant::max());
  void wake(const void* object);
  void sleep(Duration duration) { wait(nullptr, world_.now() + duration); }

  /// Stops this thread for far longer than any stall, with whatever locks it holds.
  void freeze();
  /// The world's time, less all of it in which a thread was frozen.
  Instant unfrozen_now() const { return std::max(world_.now(), thaws_at_) - time_frozen_; }
  /// How long until that clock gets there, unless another thread freezes.
  Duration time_until(Instant unfrozen) const { return unfrozen + time_frozen_ - world_.now(); }

 private:
  static void* start(void* thread);
  static void finish(void* thread);
  void make_ready(Thread& thread);
  void pass_turn();
  void interrupt_now();
  void end_some_stalls();
  void set_thaw(Instant at);

  static inline constinit thread_local Thread* running_here = nullptr;

  World& world_;
  Interruptions interruptions_;
  pthread_key_t exit_key_{};
  sem_t started_{};
  std::deque<Thread> all_;
  std::vector<Thread*> living_;
  std::vector<Thread*> ready_;
  int breakpoints_per_call_ = 0;
  bool has_called_ = false;  // Or all learning would be spent on the first opening.
  std::uint64_t points_ = 0;
  std::uint64_t event_point_ = 0;
  std::uint64_t pause_points_left_ = 0;
  std::function<void()> point_event_;
  Instant thaws_at_{};
  Duration time_frozen_{};  // Up to `thaws_at_`.
};

class Shield {
 public:
  Shield() {
    if (thread_ != nullptr) ++thread_->shields;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  Shield(const Shield&) = delete;
  Shield& operator=(const Shield&) = delete;
  ~Shield() {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (thread_ != nullptr) --thread_->shields;
  }

 private:
  Thread* thread_ = Threads::self();
};

}  // namespace farheap::sim
