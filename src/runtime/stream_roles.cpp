#include "runtime/stream_roles.hpp"

#include <chrono>
#include <utility>

#include "base/pause_point.hpp"
#include "base/uncancellable.hpp"
#include "base/units.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/tasks/fiber.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLoopStackBytes = 512 * kKiB;
constexpr std::size_t kShortSliceBytes = 48 * kKiB;
constexpr std::size_t kLongSliceBytes = 126 * kKiB;

// Turns are steady once they have gone on for so long with no lapse.
constexpr Duration kTurnsSteadyAfter = 1ms;
constexpr Duration kLapseInTurns = 500us;
constexpr Duration kStreamPulsePeriod = 100us;

constexpr Duration kLoopPollPeriod = 30us;
// How overdue the loop must be for each kind of thread, but for an idle keeper. So it stays in one
// cache, but drifts to a thread that has time.
constexpr Duration kBusyKeeperDelay = 40us;
constexpr Duration kIdleStrangerDelay = 150us;
constexpr Duration kBusyStrangerDelay = 400us;
// A turn starts no further step of the loop after this time. It has more once the loop is behind.
constexpr Duration kLoopTimeInTurn = 5us;
constexpr Duration kLoopTimeWhenBehind = 40us;
constexpr Duration kLoopIsBehindAfter = 1ms;
// A busy thread leaves slices to idle ones for this long, and spaces its own by as much.
constexpr Duration kBusySendDelay = 20us;

constinit thread_local Instant busy_send_at{};

}  // namespace

StreamRoles::StreamRoles(std::function<void()> on_long_work)
    : on_long_work_(std::move(on_long_work)),
      fiber_(std::make_unique<Fiber>(
          kLoopStackBytes,
          [](void* self) noexcept { static_cast<StreamRoles*>(self)->run_briefly(); }, this)) {}

StreamRoles::~StreamRoles() = default;

bool StreamRoles::is_served(Instant now) const {
  const Instant pulse = pulse_;
  return now - pulse < kLapseInTurns && pulse - steady_since_.load() >= kTurnsSteadyAfter;
}

bool StreamRoles::take_turn(const Turn& turn) {
  if (const Duration silence = turn.now - pulse_.load(); silence >= kStreamPulsePeriod) {
    if (silence >= kLapseInTurns) steady_since_ = turn.now;
    pulse_ = turn.now;
  }
  if (!is_served(turn.now)) return false;
  if (try_run_loop(turn)) return true;
  if (!loop_.has_slices_to_send()) {
    busy_send_at = turn.now + kBusySendDelay;
    return false;
  }
  if (!turn.is_idle && turn.now < busy_send_at) return false;
  if (!send(Slice::kShort, turn.thread_number)) return false;
  busy_send_at = Clock::now() + kBusySendDelay;
  return true;
}

bool StreamRoles::send(Slice slice, std::uint32_t thread_number) {
  return loop_.send_slice(slice == Slice::kShort ? kShortSliceBytes : kLongSliceBytes,
                          thread_number);
}

bool StreamRoles::try_run_loop(const Turn& turn) {
  const Duration delay = keeper_ == turn.thread_number
                             ? (turn.is_idle ? 0us : kBusyKeeperDelay)
                             : (turn.is_idle ? kIdleStrangerDelay : kBusyStrangerDelay);
  if (turn.now < loop_due_at_.load() + delay) return false;
  std::unique_lock role = try_take_loop();
  if (!role) return false;
  fiber_->resume();
  const bool worked = has_worked_;
  const bool is_news = loop_.has_put_off_work() && !has_long_work_.exchange(true);
  keeper_.store(turn.thread_number, std::memory_order_relaxed);
  // One step often leads to another.
  loop_due_at_.store(Clock::now() + (worked ? -kBusyKeeperDelay : kLoopPollPeriod),
                     std::memory_order_relaxed);
  role.unlock();
  if (is_news) on_long_work_();
  return worked;
}

void StreamRoles::run_briefly() {
  const Uncancellable uncancellable;
  const ErrorsUnheard by_the_program;
  pause_point("streams.turn");
  Instant now = Clock::now();
  const bool is_behind = has_worked_ && now - caught_up_at_ >= kLoopIsBehindAfter;
  const Instant end = now + (is_behind ? kLoopTimeWhenBehind : kLoopTimeInTurn);
  for (has_worked_ = false; now < end; now = Clock::now()) {
    // Neither kind of work can keep the other out.
    const bool skips_jobs = std::exchange(jobs_have_worked_, false);
    jobs_have_worked_ = !skips_jobs && jobs_.step(now);
    if (jobs_have_worked_ || loop_.run_briefly()) {
      has_worked_ = true;
    } else if (!skips_jobs) {
      caught_up_at_ = now;
      return;
    }
  }
}

bool StreamRoles::run_in_full() {
  has_long_work_ = false;
  const bool worked = loop_.run_once(Duration::zero());
  return jobs_.step(Clock::now()) || worked;
}

}  // namespace farheap::runtime
