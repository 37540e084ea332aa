#include "client/lag_watch.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

/// An answer is late after this long, and this many times the others' latency.
constexpr Duration kLateAfter = 20ms;
constexpr int kLateRatio = 8;
constexpr Duration kMostFromOneWait = 300ms;
/// A stall may have begun at any time since the last answer. If it counted only from the request, a
/// server that is seldom asked would seem sound.
constexpr Duration kMostBeforeARequest = 50ms;
/// A server is slow when its excess has reached this, has lasted so long, and is this many times
/// the others'. One that is stopped half of the time gets there in about 1.3 s.
constexpr Duration kSlowExcess = 320ms;
constexpr Duration kSlowFor = 1200ms;
constexpr int kSlowRatio = 4;
/// Only servers that have answered so lately are compared with.
constexpr Duration kComparableFor = 2s;

Duration median_of(std::vector<Duration>& durations) {
  std::ranges::sort(durations);
  return durations[durations.size() / 2];
}

}  // namespace

Duration LagWatch::Lag::excess_at(Instant now) const {
  return std::max(excess - ((now - answered_at) / 4), Duration{});
}

bool LagWatch::answered(protocol::ServerId server, Instant asked_at, Instant now) {
  Lag& lag = servers_[server];
  const Duration took = now - asked_at;
  lag.latency += (took - lag.latency) / 8;
  lag.excess = lag.excess_at(now);
  const Instant last_answer = std::exchange(lag.answered_at, now);
  if (lag.excess == Duration{}) lag.excess_since = now;
  if (took < kLateAfter) return false;

  std::vector<Duration> latencies;
  std::vector<Duration> excesses;
  for (const auto& [id, other] : servers_) {
    if (id == server || now - other.answered_at > kComparableFor) continue;
    latencies.push_back(other.latency);
    excesses.push_back(other.excess_at(now));
  }
  if (latencies.empty() || took < kLateRatio * median_of(latencies)) return false;
  const Instant stalled_at = std::clamp(last_answer, asked_at - kMostBeforeARequest, asked_at);
  const Duration waited = std::min(now - std::max(stalled_at, lag.late_until), kMostFromOneWait);
  lag.late_until = now;
  if (lag.excess == Duration{}) lag.excess_since = now - waited;
  lag.excess = std::min(lag.excess + waited, 2 * kSlowExcess);
  return lag.excess >= std::max(kSlowExcess, kSlowRatio * median_of(excesses)) &&
         now - lag.excess_since >= kSlowFor;
}

}  // namespace farheap::client
