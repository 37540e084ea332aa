// A runtime's streams to the pool, as roles that any thread may take.
//
// One role is the event loop, with its sessions and its `LoopJob`s. Each connection's sending is
// another. Threads that take turns do both in short slices, and leave long work, such as a
// handshake or a large reply, to the background thread. That does it all while they are away, or
// leave it a core.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>

#include "base/clock.hpp"
#include "base/role.hpp"
#include "base/spin_lock.hpp"
#include "runtime/job.hpp"
#include "runtime/partitions/turn.hpp"
#include "transport/event_loop.hpp"

namespace farheap::runtime {

class Fiber;

class StreamRoles {
 public:
  /// `on_long_work` is called when `has_long_work` becomes true.
  explicit StreamRoles(std::function<void()> on_long_work);
  StreamRoles(const StreamRoles&) = delete;
  StreamRoles& operator=(const StreamRoles&) = delete;
  ~StreamRoles();

  /// Each returns whether it did anything. The caller of the first must hold no lock.
  bool take_turn(const Turn& turn);
  /// A longer slice costs less for each byte. They keep a thread for up to about 25 and 100 µs.
  enum class Slice : std::uint8_t { kShort, kLong };
  bool send(Slice slice, std::uint32_t thread_number);
  /// Whether any thread has taken a turn here lately.
  bool is_served(Instant now) const;
  bool has_long_work() const { return has_long_work_; }

  transport::EventLoop& loop() { return loop_; }
  std::unique_lock<Role> try_take_loop() { return {loop_role_, std::try_to_lock}; }
  /// These need the loop's role.
  JobList& jobs() { return jobs_; }
  /// Does long work too, but sends no slice.
  bool run_in_full();

 private:
  bool try_send(const Turn& turn);
  bool is_loop_due(const Turn& turn) const;
  bool try_run_loop(const Turn& turn);
  void run_briefly();

  transport::EventLoop loop_;
  const std::function<void()> on_long_work_;

  /// Every turn reads this line.
  alignas(kCacheLineBytes) std::atomic<Instant> loop_pulse_{};
  std::atomic<Instant> turn_pulse_{};
  /// The thread that ran the loop last.
  std::atomic<std::uint32_t> keeper_{0};

  alignas(kCacheLineBytes) Role loop_role_;
  std::atomic<Instant> loop_due_at_{};
  std::atomic<bool> has_long_work_{false};
  bool has_worked_ = false;
  bool jobs_have_worked_ = false;
  /// When the loop last had nothing to do.
  Instant caught_up_at_;
  JobList jobs_;
  /// The loop's callbacks need more stack than a task has.
  std::unique_ptr<Fiber> fiber_;
};

}  // namespace farheap::runtime
