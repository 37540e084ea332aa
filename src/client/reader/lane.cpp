#include "client/reader/lane.hpp"

#include <sched.h>

#include <algorithm>
#include <array>
#include <chrono>

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

// With fewer, a lone core does better to keep them.
constexpr std::size_t kLinksWorthStandingIn = 3;
// It leaves the background thread time for write-back.
constexpr Duration kStandInGatherTime = 48us;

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

void Lane::send_now(Instant now) {
  for (Link* link = links_; link != nullptr; link = link->next) link->send_due(now, {});
}

template <class Filter>
bool Lane::poll_if(Filter wanted, Instant now, Duration gather_time) {
  bool replied = false;
  for (Link* link = links_; link != nullptr; link = link->next) {
    if (!wanted(*link, now) || !link->poll(now, gather_time)) continue;
    replied = true;
    now = Clock::now();
  }
  return replied;
}

Polled Lane::poll(Instant now, Pace pace) {
  if (pace.gather_time == Duration::zero()) {
    return {poll_if([](const Link&, Instant) { return true; }, now, {})};
  }
  const int core = sched_getcpu();
  busy_cores_.note(core, pace.gather_time, now);
  if (!pace.is_busy) return {serve_one(now, pace.gather_time)};

  for (Link* link = links_; link != nullptr; link = link->next) link->prefetch_attendance();
  if (!busy_cores_.the_only_one(now)) relieve_busiest(core, now, pace.gather_time);
  // A core that is left with many links sends fewer packets on each.
  const auto attended = std::ranges::count(attendants(), core);
  return poll_attended(core, now,
                       pace.gather_time * std::clamp<std::ptrdiff_t>(attended, 2, 4) / 2);
}

// An idle core does not stay idle for long, so it goes back after each packet to look for work.
bool Lane::serve_one(Instant now, Duration gather_time) {
  Link* const start = next_to_serve_.load(std::memory_order_acquire);
  for (const auto& [from, to] : {std::array<Link*, 2>{start, nullptr}, {links_, start}}) {
    for (Link* link = from; link != nullptr && link != to; link = link->next) {
      const Instant sent_before = link->last_sent();
      const bool replied = link->poll(now, gather_time);
      if (!replied && link->last_sent() == sent_before) continue;
      next_to_serve_.store(link->next, std::memory_order_release);
      return replied;
    }
  }
  return false;
}

// An empty look costs a microsecond, so a busy core waits until a reply is likely.
Polled Lane::poll_attended(int core, Instant now, Duration gather_time) {
  const auto is_due = [&](Link& link, Instant at) {
    return link.try_attend(core, at, gather_time) && link.is_worth_a_poll(at, gather_time);
  };
  Polled polled{.replied = poll_if(is_due, now, gather_time)};
  for (const Link* link = links_; link != nullptr; link = link->next) {
    if (link->attendant() != core) continue;
    polled.again_at = std::min(polled.again_at, link->next_worth_a_poll(now, gather_time));
  }
  return polled;
}

bool Lane::poll_quiet_links(Instant now, Instant since) {
  return poll_if([&](const Link& link, Instant) { return link.last_sent() <= since; }, now, {});
}

bool Lane::stand_in(Instant now) {
  const std::optional<int> busy = busy_cores_.the_only_one(now);
  const int core = sched_getcpu();
  if (!busy || busy == core || attendants().size() < kLinksWorthStandingIn) return false;
  now = Clock::now();
  for (Link* link = links_; link != nullptr; link = link->next) {
    if (link->attendant() == busy) link->take_over(core, now, kStandInGatherTime);
  }
  return poll_attended(core, now, kStandInGatherTime).replied;
}

bool Lane::help(Instant now) {
  const std::optional<Duration> gather_time = busy_cores_.gather_time(now);
  return gather_time && serve_one(now, *gather_time);
}

Lane::Attendants Lane::attendants() const {
  Attendants cores;
  for (const Link* link = links_; link != nullptr; link = link->next) {
    if (const int core = link->attendant(); core != Link::kNobody) cores.push_back(core);
  }
  return cores;
}

void Lane::relieve_busiest(int core, Instant now, Duration gather_time) {
  const Attendants cores = attendants();
  const auto too_many = std::ranges::count(cores, core) + 2;
  for (Link* link = links_; link != nullptr; link = link->next) {
    if (std::ranges::count(cores, link->attendant()) < too_many) continue;
    link->take_over(core, now, gather_time);
    return;
  }
}

}  // namespace farheap::client
