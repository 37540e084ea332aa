#include "client/reader/lane.hpp"

#include <sched.h>

#include <algorithm>
#include <chrono>

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

// With fewer, a lone core does better to keep them.
constexpr std::size_t kLinksWorthStandingIn = 3;
// It leaves the background thread time for write-back.
constexpr Pace kStandInPace{.gather_time = 48us, .patience = 48us};
// Reads that gather for longer can as well wait for the next poll.
constexpr Duration kShortGather = 20us;

}  // namespace

void Lane::add(Link& link) {
  link.next.store(links_.load());
  links_.store(&link);
}

// The link keeps its `next`, so a thread that is standing on it can go on.
void Lane::remove(const Link& link) {
  std::atomic<Link*>* at = &links_;
  while (at->load() != &link) at = &at->load()->next;
  at->store(link.next.load());
}

bool Lane::has_work() const {
  for (const Link* link = links_; link != nullptr; link = link->next) {
    if (link->has_work()) return true;
  }
  return false;
}

Duration Lane::shortest_round_trip() const {
  Duration shortest = Duration::max();
  for (const Link* link = links_; link != nullptr; link = link->next) {
    shortest = std::min(shortest, link->round_trip());
  }
  return shortest;
}

void Lane::send_ready(Instant now, Pace pace) {
  if (pace.gather_time > kShortGather) return;
  for (Link* link = links_; link != nullptr; link = link->next) link->send_ready(now, pace);
}

bool Lane::poll(Instant now, Pace pace) {
  for (Link* link = links_; link != nullptr; link = link->next) link->prefetch_attendance();
  if (pace.is_busy) {
    const int core = sched_getcpu();
    busy_cores_.note(core, now);
    if (!busy_cores_.the_only_one(now)) relieve_busiest(core, now, pace);
    pace = for_core(core, pace);
  }
  bool replied = false;
  for (Link* link = links_; link != nullptr; link = link->next) {
    if (link->poll(now, pace)) {
      replied = true;
      now = Clock::now();
    }
  }
  return replied;
}

bool Lane::stand_in(Instant now) {
  const std::optional<int> busy = busy_cores_.the_only_one(now);
  const int core = sched_getcpu();
  if (!busy || busy == core || attendants().size() < kLinksWorthStandingIn) return false;
  now = Clock::now();
  for (Link* link = links_; link != nullptr; link = link->next) {
    if (link->attendant() == busy) link->take_over(core, now, kStandInPace);
  }
  return poll(now, kStandInPace);
}

Lane::Attendants Lane::attendants() const {
  Attendants cores;
  for (const Link* link = links_; link != nullptr; link = link->next) {
    if (const int core = link->attendant(); core != Link::kNobody) cores.push_back(core);
  }
  return cores;
}

void Lane::relieve_busiest(int core, Instant now, Pace pace) {
  const Attendants cores = attendants();
  const auto too_many = std::ranges::count(cores, core) + 2;
  for (Link* link = links_; link != nullptr; link = link->next) {
    if (std::ranges::count(cores, link->attendant()) < too_many) continue;
    link->take_over(core, now, pace);
    return;
  }
}

// A core that is left with many links sends fewer packets on each.
Pace Lane::for_core(int core, Pace pace) const {
  const auto attended = std::ranges::count(attendants(), core);
  pace.gather_time = pace.gather_time * std::clamp<std::ptrdiff_t>(attended, 2, 4) / 2;
  return pace;
}

}  // namespace farheap::client
