#include "client/reader/kept_lanes.hpp"

#include <sched.h>

#include <algorithm>
#include <chrono>
#include <mutex>

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

// Others read a pulse, so each costs a cache miss.
constexpr Duration kPulseGap = 8us;
// A busy thread looks seldom, and serves only a lane that is surely deserted.
constexpr Duration kBusyLookGap = 32us;
constexpr Duration kAwayTime = 60us;
constexpr Duration kIdleLookGap = 8us;
constexpr Duration kAwayTimeForTheIdle = 24us;

// Reads stop gathering once their keeper has been idle for about as long as an exchange takes.
constexpr Duration kExchangeTime = 4us;
constexpr Duration kLongestIdleTurn = 2us;
// It is not zero, so that reads still gather at a busy server.
constexpr Duration kLeastGather = 1ns;

// With fewer, a lone thread does better to keep them.
constexpr int kLinksWorthRelieving = 3;
// It leaves the background thread time for write-back.
constexpr Duration kReliefGather = 24us;
constexpr Duration kReliefTime = 60us;

}  // namespace

Polled KeptLanes::try_serve(Kept& lane, Instant now, Pace pace) {
  if (!lane.serving.try_lock(now)) return {};
  const std::lock_guard lock(lane.serving, std::adopt_lock);
  return lane.links.poll(now, pace);
}

Polled KeptLanes::serve_own(LaneIndex own, Instant now, Pace pace) {
  Kept& lane = at(own);
  if (now >= lane.pulse.load(kHint) + kPulseGap) {
    note_use(own);
    lane.pulse.store(now, kHint);
    if (pace.is_busy) busy_cores_.note(sched_getcpu(), now);
  }
  if (pace.is_busy && now < lane.relieved_at.load(kHint) + kReliefTime) return {};

  Duration idle = lane.idle_since_send.load(kHint);
  if (!pace.is_busy) idle += std::min(now - lane.last_turn.load(kHint), kLongestIdleTurn);
  if (idle >= kExchangeTime) pace.gather_time = std::min(pace.gather_time, kLeastGather);
  const Polled polled = try_serve(lane, now, pace);
  lane.last_turn.store(now, kHint);
  lane.idle_since_send.store(polled.sent ? Duration{} : idle, kHint);
  return polled;
}

bool KeptLanes::is_due_to_look(LaneIndex own, Instant now, Pace pace) const {
  return now >= at(own).looked_at.load(kHint) + (pace.is_busy ? kBusyLookGap : kIdleLookGap);
}

bool KeptLanes::look_round(LaneIndex own, Instant now, Pace pace) {
  const std::uint64_t others = used_.load(kHint) & ~only_bit(own);
  std::uint64_t present = 0;
  for_each_bit(others, [&](std::size_t lane) {
    present |= static_cast<std::uint64_t>(now < at(lane).pulse.load(kHint) + kAwayTime) << lane;
  });
  at(own).present.store(present, kHint);
  at(own).looked_at.store(now, kHint);
  return serve_deserted(now, pace);
}

bool KeptLanes::serve_deserted(Instant now, Pace pace) {
  const Instant since = now - (pace.is_busy ? kAwayTime : kAwayTimeForTheIdle);
  bool replied = false;
  for_each_bit(used_.load(kHint), [&](std::size_t index) {
    Kept& lane = at(index);
    if (lane.pulse.load(kHint) > since || !lane.links.has_work()) return;
    replied = try_serve(lane, now, pace).replied || replied;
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
