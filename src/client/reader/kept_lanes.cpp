#include "client/reader/kept_lanes.hpp"

#include <sched.h>

#include <algorithm>
#include <chrono>
#include <mutex>

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

// Others read a pulse, so each costs a cache miss.
Duration pulse_gap(Pace pace) { return std::max<Duration>(8us, pace.gather_time * 2 / 7); }
// A busy thread looks seldom, and serves only a lane that is surely deserted.
constexpr Duration kBusyLookGap = 32us;
constexpr Duration kAwayTime = 60us;
// Until then, a deserted lane still takes its partitions' reads, so that they share requests.
constexpr Duration kGoneTime = 20ms;
// The less that reads gather, the sooner an idle thread helps.
Duration short_look_gap(Pace pace) { return pace.gather_time / 5; }
Duration away_time_for_the_idle(Pace pace) { return pace.gather_time * 3 / 5; }

// It leaves the background thread time for write-back.
constexpr Duration kReliefGather = 24us;
constexpr Duration kReliefTime = 60us;

}  // namespace

Polled KeptLanes::try_serve(Kept& lane, Instant now, Pace pace) {
  if (const Instant due = lane.links.next_due(now, pace); due > now) return {.again_at = due};
  if (lane.serving.is_held()) return {};
  lane.links.expect_poll();
  if (!lane.serving.try_lock(now)) return {};
  const std::lock_guard lock(lane.serving, std::adopt_lock);
  return lane.links.poll(now, pace);
}

Polled KeptLanes::serve_in_turn(Kept& lane, Instant now, Pace pace) {
  const bool is_relieved = pace.is_busy && now < lane.relieved_at.load(kHint) + kReliefTime;
  return is_relieved ? Polled{} : try_serve(lane, now, pace);
}

void KeptLanes::pulse(LaneIndex own, Instant now, bool is_busy) {
  note_use(own);
  if (is_busy) busy_cores_.note(sched_getcpu(), now);
  Kept& lane = at(own);
  lane.pulsed_at.store(now, kHint);
  lane.was_held_up.store(is_held_up(own, now), kHint);
  lane.pulse.store(now, kHint);
}

Polled KeptLanes::serve_own(LaneIndex own, Instant now, Pace pace) {
  Kept& lane = at(own);
  Duration idle = lane.idle_since_send.load(kHint);
  if (!pace.is_busy) idle += std::clamp(now - lane.last_turn.load(kHint), {}, kLongestIdleTurn);
  if (idle >= kExchangeTime) pace.gather_time = std::min(pace.gather_time, kLeastGather);
  // A locked instruction would wait for the pulse's line, so that is written last.
  const bool pulses = now >= lane.pulsed_at.load(kHint) + pulse_gap(pace);
  if (pulses) prefetch_for_write(&lane.pulse);
  const Polled polled = serve_in_turn(lane, now, pace);
  if (pulses) {
    pulse(own, polled.replied || polled.sent ? std::max(now, Clock::now()) : now, pace.is_busy);
  }
  lane.last_turn.store(now, kHint);
  lane.idle_since_send.store(polled.sent ? Duration{} : idle, kHint);
  return polled;
}

void KeptLanes::leave(LaneIndex own, Instant now) {
  at(own).pulsed_at.store({}, kHint);
  at(own).pulse.store(now - kGoneTime, kHint);
}

bool KeptLanes::is_due_to_look(LaneIndex own, Instant now, Pace pace) const {
  return now >=
         at(own).looked_at.load(kHint) +
             (pace.is_busy && !at(own).stands_in.load(kHint) ? kBusyLookGap : short_look_gap(pace));
}

bool KeptLanes::look_round(LaneIndex own, Instant now, Pace pace) {
  const std::uint64_t used = used_.load(kHint);
  std::uint64_t usable = 0;
  bool stands_in = false;
  for_each_bit(used, [&](std::size_t lane) { prefetch_for_read(&at(lane).pulse); });
  for_each_bit(used, [&](std::size_t lane) {
    const Duration silence = now - at(lane).pulse.load(kHint);
    // The thread that has stopped in a lane need not be its keeper.
    const bool is_doubtful = silence >= kAwayTime || at(lane).was_held_up.load(kHint);
    if (silence >= kGoneTime || (is_doubtful && is_held_up(static_cast<LaneIndex>(lane), now)))
      return;
    usable |= only_bit(lane);
    stands_in = stands_in || silence >= kAwayTime;
  });
  at(own).usable.store(usable, kHint);
  at(own).stands_in.store(stands_in, kHint);
  at(own).looked_at.store(now, kHint);
  return serve_deserted(now, pace);
}

bool KeptLanes::serve_deserted(Instant now, Pace pace) {
  const Instant since = now - (pace.is_busy ? kAwayTime : away_time_for_the_idle(pace));
  bool replied = false;
  for_each_bit(used_.load(kHint), [&](std::size_t index) {
    Kept& lane = at(index);
    if (lane.pulse.load(kHint) <= since || lane.was_held_up.load(kHint))
      replied |= try_serve(lane, now, pace).replied;
  });
  return replied;
}

bool KeptLanes::relieve(Instant now) {
  const std::optional<int> busy = busy_cores_.the_only_one(now);
  if (!busy || busy == sched_getcpu()) return false;
  bool replied = false;
  for_each_bit(used_.load(kHint), [&](std::size_t index) {
    Kept& lane = at(index);
    if (lane.links.active_links(now) < kLinksWorthRelieving) return;
    if (now >= lane.relieved_at.load(kHint) + kReliefTime / 4) lane.relieved_at.store(now, kHint);
    replied = try_serve(lane, now, {kReliefGather, true}).replied || replied;
  });
  return replied;
}

bool KeptLanes::has_work() const {
  bool any = false;
  for_each_bit(used_.load(kHint), [&](std::size_t lane) { any |= at(lane).links.has_work(); });
  return any;
}

Duration KeptLanes::shortest_round_trip() const {
  Duration shortest = Duration::max();
  for_each_bit(used_.load(kHint), [&](std::size_t lane) {
    shortest = std::min(shortest, at(lane).links.shortest_round_trip());
  });
  return shortest;
}

}  // namespace farheap::client
