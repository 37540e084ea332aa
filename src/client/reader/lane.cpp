#include "client/reader/lane.hpp"

#include <algorithm>
#include <bit>
#include <chrono>
#include <utility>

namespace farheap::client {
namespace {

constexpr Duration kActiveTime = std::chrono::microseconds(250);

}  // namespace

template <class Test>
bool Lane::any_link(Among among, Test test) const {
  for (const Row* row = &first_row_; row != nullptr; row = row->next) {
    std::uint32_t places = among == Among::kAll ? (1U << row->links.size()) - 1 : row->awake.load();
    for (; places != 0; places &= places - 1) {
      Link* link = row->links[std::countr_zero(places)];
      if (link != nullptr && test(*link)) return true;
    }
  }
  return false;
}

template <class Visit>
void Lane::for_each_link(Among among, Visit visit) const {
  any_link(among, [&](Link& link) {
    visit(link);
    return false;
  });
}

void Lane::add(Link& link) {
  Row* row = later_rows_.empty() ? &first_row_ : &later_rows_.front();
  if (row->used == row->links.size()) {
    row = &later_rows_.emplace_front();
    row->next.store(first_row_.next.load());
    first_row_.next.store(row);
  }
  const std::size_t place = row->links.size() - ++row->used;  // A row's newest link comes first.
  link.set_flag({&row->awake, 1U << place});
  row->links[place].store(&link);
}

void Lane::remove(const Link& link) {
  const auto is_empty = [](const std::atomic<Link*>& place) { return place == nullptr; };
  Row* before = nullptr;
  for (Row* row = &first_row_; row != nullptr; before = std::exchange(row, row->next)) {
    auto* const place =
        std::ranges::find_if(row->links, [&](const auto& each) { return each == &link; });
    if (place == row->links.end()) continue;
    place->store(nullptr);
    if (before != nullptr && row->used == row->links.size() &&
        std::ranges::all_of(row->links, is_empty)) {
      before->next.store(row->next.load());
    }
    return;
  }
}

bool Lane::has_work() const {
  return any_link(Among::kAwake, [](const Link& link) { return link.has_work(); });
}

Duration Lane::shortest_round_trip() const {
  Duration shortest = Duration::max();
  for_each_link(Among::kAll,
                [&](const Link& link) { shortest = std::min(shortest, link.round_trip()); });
  return shortest;
}

void Lane::send_now(Instant now) {
  for_each_link(Among::kAwake, [&](Link& link) { link.send_due(now, {}); });
}

bool Lane::is_held_up(Instant now) const {
  bool any = false;  // Each is asked, so that new reads keep away from them all.
  for_each_link(Among::kAll, [&](const Link& link) { any = link.is_held_up(now) || any; });
  return any;
}

int Lane::active_links(Instant now) const {
  int count = 0;
  for_each_link(Among::kAwake, [&](const Link& link) {
    count += static_cast<int>(link.sends_often() && now < link.last_sent() + kActiveTime);
  });
  return count;
}

template <class Filter>
Polled Lane::poll_if(Filter wanted, Instant now, Pace pace) {
  Polled all;
  for_each_link(Among::kAwake, [&](Link& link) {
    if (!wanted(link)) return;
    const Polled one = link.poll(now, pace);
    all.add(one);
    if (one.replied) now = Clock::now();
  });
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
  any_link(Among::kAwake, [&](const Link& link) {
    due = std::min(due, link.next_due(now, pace));
    return due <= now;
  });
  return due;
}

void Lane::expect_poll() const {
  for_each_link(Among::kAwake, [](const Link& link) { link.expect_poll(); });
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
  for_each_link(Among::kAwake, [&](Link& link) {
    if ((first == nullptr || link.last_sent() < first->last_sent()) &&
        link.is_due_to_send(now, pace.gather_time) && !link.is_held_up(now)) {
      first = &link;
    }
  });
  Polled polled;
  const auto moves_a_packet = [&](Link& link) {
    polled = link.poll(now, pace);
    return polled.replied || polled.sent;
  };
  if (first == nullptr || !moves_a_packet(*first)) any_link(Among::kAwake, moves_a_packet);
  return polled;
}

bool Lane::poll_quiet_links(Instant now, Instant since) {
  return poll_if([&](const Link& link) { return link.last_sent() <= since; }, now, {}).replied;
}

}  // namespace farheap::client
