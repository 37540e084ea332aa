#include "client/reader/lane.hpp"

#include <algorithm>
#include <chrono>

namespace farheap::client {
namespace {

constexpr Duration kActiveTime = std::chrono::microseconds(250);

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
  for (Link* link = links_; link != nullptr; link = link->next) {
    if (!link->is_dozing()) link->send_due(now, {});
  }
}

bool Lane::is_held_up(Instant now) const {
  for (const Link* link = links_; link != nullptr; link = link->next) {
    if (link->is_held_up(now)) return true;
  }
  return false;
}

int Lane::active_links(Instant now) const {
  int count = 0;
  for (const Link* link = links_; link != nullptr; link = link->next) {
    count += static_cast<int>(!link->is_dozing() && link->sends_often() &&
                              now < link->last_sent() + kActiveTime);
  }
  return count;
}

template <class Filter>
Polled Lane::poll_if(Filter wanted, Instant now, Pace pace) {
  Polled all;
  for (Link* link = links_; link != nullptr; link = link->next) {
    if (link->is_dozing() || !wanted(*link)) continue;
    const Polled one = link->poll(now, pace);
    all.add(one);
    if (one.replied) now = Clock::now();
  }
  return all;
}

// A busy thread that has many links sends fewer packets on each.
Pace Lane::fitted(Pace pace, Instant now) const {
  if (pace.gather_time == Duration::zero()) return {};
  if (pace.is_busy) pace.gather_time = pace.gather_time * std::clamp(active_links(now), 2, 4) / 2;
  return pace;
}

Instant Lane::next_due(Instant now, Pace pace) const {
  pace = fitted(pace, now);
  Instant due = Instant::max();
  for (const Link* link = links_; link != nullptr && due > now; link = link->next) {
    if (!link->is_dozing()) due = std::min(due, link->next_due(now, pace));
  }
  return due;
}

void Lane::expect_poll() const {
  for (const Link* link = links_; link != nullptr; link = link->next) {
    if (!link->is_dozing()) link->expect_poll();
  }
}

Polled Lane::poll(Instant now, Pace pace) {
  pace = fitted(pace, now);
  if (pace.gather_time != Duration::zero() && !pace.is_busy) return serve_one(now, pace);
  return poll_if([](const Link&) { return true; }, now, pace);
}

// An idle thread does not stay idle for long, so it goes back after each packet to look for work.
// It starts from the link that has waited longest to send.
Polled Lane::serve_one(Instant now, Pace pace) {
  Link* first = nullptr;
  for (Link* link = links_; link != nullptr; link = link->next) {
    if (!link->is_dozing() && (first == nullptr || link->last_sent() < first->last_sent()) &&
        link->is_due_to_send(now, pace.gather_time) && !link->is_held_up(now)) {
      first = link;
    }
  }
  Polled polled = first != nullptr ? first->poll(now, pace) : Polled{};
  for (Link* link = links_; link != nullptr && !polled.replied && !polled.sent; link = link->next) {
    if (!link->is_dozing()) polled = link->poll(now, pace);
  }
  return polled;
}

bool Lane::poll_quiet_links(Instant now, Instant since) {
  return poll_if([&](const Link& link) { return link.last_sent() <= since; }, now, {}).replied;
}

}  // namespace farheap::client
