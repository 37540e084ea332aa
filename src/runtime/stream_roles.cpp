#include "runtime/stream_roles.hpp"

#include <algorithm>
#include <array>
#include <bit>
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
// By `Slice`. The kernel charges by the segment, which holds a little over 63 KiB.
constexpr std::array kStreamSliceBytes{63 * kKiB, 252 * kKiB};

constexpr Duration kStreamPulsePeriod = 100us;
// The roster's lapse, a pulse and a rest from upkeep.
constexpr Duration kLapseInTurns = 700us;

constexpr Duration kLoopPollPeriod = 30us;
constexpr Duration kBusyKeeperDelay = 40us;
// How long the keeper may neglect the loop before another thread takes it over. A move costs a
// cache miss for all that the sessions know.
constexpr Duration kIdleStrangerDelay = 250us;
constexpr Duration kBusyStrangerDelay = 500us;
// A turn starts no further step of the loop after this time. It has more once the loop is behind.
constexpr Duration kLoopTimeInTurn = 5us;
constexpr Duration kLoopTimeWhenBehind = 40us;
constexpr Duration kLoopIsBehindAfter = 1ms;
// A batch gives every thread several slices. Were those sent in a row, a query would wait for one
// at each of its steps. So a thread rests in between, unless the sending is behind.
constexpr int kRestPerSendingTime = 4;
constexpr Duration kLongestSendingRest = 200us;
constexpr Duration kSendingIsBehindAfter = 1ms;

struct SendingPace {
  Instant rest_until;
  Instant caught_up_at;
};
constinit thread_local SendingPace sending_pace{};

}  // namespace

StreamRoles::StreamRoles(std::function<void()> on_long_work)
    : on_long_work_(std::move(on_long_work)),
      fiber_(std::make_unique<Fiber>(
          kLoopStackBytes,
          [](void* self) noexcept { static_cast<StreamRoles*>(self)->run_briefly(); }, this)) {}

StreamRoles::~StreamRoles() = default;

bool StreamRoles::is_served(Instant now) const { return now < turn_pulse_.load() + kLapseInTurns; }

bool StreamRoles::take_turn(const Turn& turn) {
  if (turn.now >= turn_pulse_.load(std::memory_order_relaxed) + kStreamPulsePeriod)
    turn_pulse_.store(turn.now, std::memory_order_relaxed);
  return try_run_loop(turn) || try_send(turn);
}

bool StreamRoles::try_send(const Turn& turn) {
  auto& [rest_until, caught_up_at] = sending_pace;
  if (turn.now < rest_until) return false;
  if (!loop_.has_sending_step_for(turn.thread_number, turn.now)) {
    caught_up_at = turn.now;
    return false;
  }
  const Instant start = Clock::now();
  const bool is_behind = start - caught_up_at >= kSendingIsBehindAfter;
  if (!loop_.take_sending_step(kStreamSliceBytes.front(), turn.thread_number, start)) return false;
  if (!is_behind) {
    const Instant end = Clock::now();
    rest_until = end + std::min(kRestPerSendingTime * (end - start), kLongestSendingRest);
  }
  return true;
}

bool StreamRoles::send(Slice slice, std::uint32_t thread_number) {
  return loop_.send_slice(kStreamSliceBytes.at(static_cast<std::size_t>(slice)), thread_number);
}

bool StreamRoles::is_loop_due(const Turn& turn) const {
  if (keeper_ == turn.thread_number) {
    return turn.now >= loop_due_at_.load() + (turn.is_idle ? 0us : kBusyKeeperDelay);
  }
  return turn.now >= loop_pulse_.load() + (turn.is_idle ? kIdleStrangerDelay : kBusyStrangerDelay);
}

bool StreamRoles::try_run_loop(const Turn& turn) {
  if (!is_loop_due(turn)) return false;
  std::unique_lock role = try_take_loop();
  if (!role) return false;
  fiber_->resume();
  const bool worked = has_worked_;
  const bool is_news = loop_.has_put_off_work() && !has_long_work_.exchange(true);
  const Instant now = std::max(turn.now, Clock::now());
  if (now - loop_pulse_.load() >= kStreamPulsePeriod) {
    loop_pulse_.store(now, std::memory_order_relaxed);
    keeper_.store(turn.thread_number, std::memory_order_relaxed);
  }
  // One step often leads to another. But for long work, the background thread must find a gap.
  loop_due_at_.store(now + (worked && !has_long_work_ ? -kBusyKeeperDelay : kLoopPollPeriod),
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
  const bool worked = loop_.run_without_sending();
  return jobs_.step(Clock::now()) || worked;
}

}  // namespace farheap::runtime
