// Which core serves which of a heap's links.
//
// A packet costs its core about 10 us, so a core that attends several links has little time left
// for its own tasks. Links are spread over the busy cores, and a lone one leaves them all to the
// background thread.
#include <sched.h>

#include <algorithm>
#include <chrono>

#include "client/reader/reader.hpp"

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

void Reader::send_ready(Instant now, Pace pace) {
  if (pace.gather_time > kShortGather) return;
  for (Link* link = open_links_; link != nullptr; link = link->next) link->send_ready(now, pace);
}

bool Reader::poll(Instant now, Pace pace) {
  for (Link* link = open_links_; link != nullptr; link = link->next) link->prefetch_attendance();
  if (pace.is_busy) {
    const int core = sched_getcpu();
    busy_cores_.note(core, now);
    if (!busy_cores_.the_only_one(now)) relieve_busiest(core, now, pace);
    pace = for_core(core, pace);
  }
  bool replied = false;
  for (Link* link = open_links_; link != nullptr; link = link->next) {
    if (link->poll(now, pace)) {
      replied = true;
      now = Clock::now();
    }
  }
  return replied;
}

bool Reader::stand_in(Instant now) {
  const std::optional<int> busy = busy_cores_.the_only_one(now);
  const int core = sched_getcpu();
  if (!busy || busy == core || attendants().size() < kLinksWorthStandingIn) return false;
  now = Clock::now();
  for (Link* link = open_links_; link != nullptr; link = link->next) {
    if (link->attendant() == busy) link->take_over(core, now, kStandInPace);
  }
  return poll(now, kStandInPace);
}

Reader::Attendants Reader::attendants() const {
  Attendants cores;
  for (const Link* link = open_links_; link != nullptr; link = link->next) {
    if (const int core = link->attendant(); core != Link::kNobody) cores.push_back(core);
  }
  return cores;
}

void Reader::relieve_busiest(int core, Instant now, Pace pace) {
  const Attendants cores = attendants();
  const auto too_many = std::ranges::count(cores, core) + 2;
  for (Link* link = open_links_; link != nullptr; link = link->next) {
    if (std::ranges::count(cores, link->attendant()) < too_many) continue;
    link->take_over(core, now, pace);
    return;
  }
}

// A core that is left with many links sends fewer packets on each.
Pace Reader::for_core(int core, Pace pace) const {
  const auto attended = std::ranges::count(attendants(), core);
  pace.gather_time = pace.gather_time * std::clamp<std::ptrdiff_t>(attended, 2, 4) / 2;
  return pace;
}

}  // namespace farheap::client
