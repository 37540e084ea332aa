#include "runtime/pipeline/dispatcher.hpp"

#include <algorithm>
#include <chrono>
#include <cstring>
#include <exception>
#include <memory>
#include <utility>

#include "base/bits.hpp"
#include "base/check.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::runtime {
namespace {

using detail::VisitRequest;
using LineStage = detail::PlaceInLine::Stage;

// Members come and go, and the deaf recover, with no change in the roster.
constexpr Duration kRoutingPeriod = std::chrono::microseconds(100);
// For a keeper that has taken a visit and still seems to be there. It covers a repeated read.
constexpr Duration kPatienceWithKeeper = std::chrono::microseconds(400);
constexpr Duration kPatienceWithOwnVisit = std::chrono::milliseconds(5);
// With the rest of the places free, the next free one is soon found.
constexpr std::size_t kMostOpenVisits = kVisitPlaces / 4 * 3;
constexpr VisitNumber kMostNumbersAhead = 2 * kVisitPlaces;

std::uint64_t key_word_of(std::string_view key) {
  std::uint64_t word = 0;
  if (key.size() == sizeof word) [[likely]] {
    std::memcpy(&word, key.data(), sizeof word);
  } else if (key.size() < sizeof word) {
    key.copy(reinterpret_cast<char*>(&word), key.size());
  } else {
    word = reinterpret_cast<std::uintptr_t>(key.data());
  }
  return word;
}

bool is_near_receiver(VisitRing& ring) {
  if (ring.last_sent - ring.known_taken >= kMostNumbersAhead) {
    ring.known_taken = ring.last_taken.load(std::memory_order_acquire);
  }
  return ring.last_sent - ring.known_taken < kMostNumbersAhead;
}

}  // namespace

Dispatcher::Dispatcher(const CoreSpace& space, const ShardDeal& deal,
                       const Circle::Membership& membership, Settled& settled)
    : space_(space),
      deal_(deal),
      circle_(membership.circle()),
      own_(membership.index()),
      settled_(settled) {}

void Dispatcher::follow(const Roster::View& view, Instant now) {
  if (view.revision == view_revision_ && now < follow_at_) return;
  view_revision_ = view.revision;
  shares_.follow(deal_, std::span(view.weights).first(view.shares));
  follow_at_ = now + kRoutingPeriod;
  for_each_bit(deaf_, [this](std::size_t member) {
    const VisitRing& ring = circle_.ring(own_, static_cast<MemberIndex>(member));
    if (ring.last_taken.load(std::memory_order_relaxed) == ring.last_sent)
      deaf_ &= ~only_bit(member);
  });
  keepers_ = only_bit(own_);
  for (std::size_t share = 0; share < view.shares; ++share) {
    const MemberIndex keeper =
        share == view.own_share ? own_ : circle_.member_on(view.prompt_keepers[share], own_);
    const bool is_in_reach =
        keeper != own_ && (deaf_ & only_bit(keeper)) == 0 && circle_.try_open_ring(own_, keeper);
    keeper_of_[share] = is_in_reach ? keeper : own_;
    keepers_ |= only_bit(keeper_of_[share]);
  }
}

[[gnu::flatten]] void Dispatcher::queue(std::span<VisitRequest> requests) {
  for (VisitRequest& request : requests) {
    const std::uint64_t hash = KeyLines::hash_of(space_, request);
    const MemberIndex to = keeper_of_[shares_.of_key(hash)];
    queues_[to].push_back(&request);
    queued_for_ |= only_bit(to);
  }
}

Dispatcher::Route& Dispatcher::route_to(MemberIndex to) {
  if (!routes_[to])
    routes_[to] = std::make_unique<Route>(Route{.ring = circle_.open_ring(own_, to)});
  return *routes_[to];
}

void Dispatcher::send() {
  for_each_bit(queued_for_, [this](std::size_t to) {
    Route& route = route_to(static_cast<MemberIndex>(to));
    route.ring.visits.expect_to_write(queues_[to].size());
    prefetch_for_write(&route.place_of(route.ring.last_sent + 4));
  });
  for_each_bit(std::exchange(queued_for_, 0) & ~only_bit(own_), [this](std::size_t to) {
    send_to(static_cast<MemberIndex>(to));
    if (queues_[to].empty()) return;
    queues_[own_].insert(queues_[own_].end(), queues_[to].begin(), queues_[to].end());
    queues_[to].clear();
  });
  if (!queues_[own_].empty()) send_to(own_);
  if (!queues_[own_].empty()) queued_for_ = only_bit(own_);
}

inline Dispatcher::Route::Sent* Dispatcher::sent_to(MemberIndex to,
                                                    const detail::PlaceInLine* place) {
  const bool is_there = place != nullptr && place->stage == LineStage::kSent &&
                        place->sent_to == to && place->starter == &settled_.starter;
  return is_there ? &routes_[to]->places[place->ring_place] : nullptr;
}

void Dispatcher::send_to(MemberIndex to) {
  Route& route = route_to(to);
  VisitRing& ring = route.ring;
  std::vector<VisitRequest*>& queue = queues_[to];
  std::size_t next = 0;
  while (next != queue.size() && route.open < kMostOpenVisits && is_near_receiver(ring)) {
    VisitLine* const line = ring.visits.next_free();
    if (line == nullptr) break;
    std::uint32_t count = 0;
    while (count < VisitLine::kItems && next != queue.size()) {
      VisitRequest& request = *queue[next++];
      VisitNumber number = ring.last_sent + 1;
      while (route.place_of(number).request != nullptr) ++number;
      VisitNumber after = 0;
      if (request.earlier != nullptr) {
        const Route::Sent* const earlier = sent_to(to, request.earlier);
        if (earlier == nullptr || (after = number - earlier->number) >= kVisitPlaces) [[unlikely]] {
          settled_.lines.wait(request);
          continue;
        }
      }
      route.place_of(ring.last_sent = number) = {&request, number};
      request.ring_place = static_cast<std::uint16_t>(number % kVisitPlaces);
      request.sent_to = to;
      request.stage = LineStage::kSent;
      line->shapes[count] = {static_cast<std::uint32_t>(number % VisitLine::kNumbers),
                             static_cast<std::uint32_t>(request.key.size()),
                             static_cast<std::uint32_t>(after), request.writes ? 1U : 0U};
      line->keys[count] = key_word_of(request.key);
      line->notes[count++] = request.note;
      if (request.later != nullptr && request.later->stage == LineStage::kWaiting) [[unlikely]]
        queue_follower(to, *request.later);
    }
    if (count == 0) break;
    ring.visits.publish(count);
    route.open += count;
    awaited_ |= only_bit(to);
  }
  queue.erase(queue.begin(), queue.begin() + static_cast<std::ptrdiff_t>(next));
}

void Dispatcher::queue_follower(MemberIndex to, detail::PlaceInLine& follower) {
  if (follower.starter != &settled_.starter) return;
  auto& request = static_cast<VisitRequest&>(follower);
  if (request.batch->follows_dropped_write) return;
  queues_[to].push_back(&request);
  settled_.lines.stop_waiting(request);
}

void Dispatcher::expect_outcomes() const {
  for_each_bit(awaited_, [this](std::size_t to) { routes_[to]->ring.outcomes.expect_to_read(); });
}

void Dispatcher::settle(Instant now, bool gives_up_all) {
  const bool checks = now >= check_at_;
  if (checks) check_at_ = now + Roster::kLateTime;
  for_each_bit(awaited_, [&](std::size_t member) {
    const auto to = static_cast<MemberIndex>(member);
    Route& route = *routes_[to];
    route.ring.outcomes.read_all([&](const OutcomeLine& line, std::uint32_t place) {
      const OutcomeLine::Label label = line.labels[place];
      Route::Sent& sent = route.place_of(label.number);
      // Its receipt may have told already.
      if (sent.request == nullptr || sent.number % OutcomeLine::kNumbers != label.number) return;
      if (label.was_visited == 0) return end_by_receipt(to, sent, false);
      sent.request->note = line.notes[place];
      settled_.finish(*std::exchange(sent.request, nullptr), VisitOutcome::kVisited);
      --route.open;
    });
    if (checks) check(to, now);
    if (gives_up_all || (keepers_ & ~deaf_ & only_bit(to)) == 0) [[unlikely]]
      take_back(to, route.ring.last_sent, true);
    if (route.open != 0) return;
    awaited_ &= ~only_bit(to);
    route.closed = route.ring.last_sent;
  });
  if (!gives_up_all) return;
  for_each_bit(std::exchange(queued_for_, 0), [&](std::size_t to) {
    for (VisitRequest* request : queues_[to]) settled_.give_up(*request);
    queues_[to].clear();
  });
}

void Dispatcher::withdraw_expired() {
  for_each_bit(awaited_, [&](std::size_t to) {
    Route& route = *routes_[to];
    for (Route::Sent& sent : route.places) {
      if (sent.request == nullptr || !sent.request->batch->has_expired) continue;
      route.ring.receipt(sent.number).try_claim(sent.number, VisitStage::kTakenBack);
      end_by_receipt(static_cast<MemberIndex>(to), sent, true);
    }
  });
  for_each_bit(queued_for_, [&](std::size_t to) { settled_.drop_expired(queues_[to]); });
}

void Dispatcher::check(MemberIndex to, Instant now) {
  Route& route = *routes_[to];
  const VisitNumber awaited = std::exchange(route.to_be_taken, route.ring.last_sent);
  if (const Route::Sent& sent = route.place_of(awaited);
      to != own_ && sent.request != nullptr && sent.number == awaited &&
      route.ring.last_taken.load(std::memory_order_relaxed) < awaited) {
    deaf_ |= only_bit(to);
    follow_at_ = now;
  }
  if (now < route.check_done_at) return;
  route.check_done_at = now + (to == own_ ? kPatienceWithOwnVisit : kPatienceWithKeeper);
  take_back(to, std::exchange(route.to_be_done, route.ring.last_sent), to != own_);
}

void Dispatcher::take_back(MemberIndex to, VisitNumber last, bool tries_again) {
  Route& route = *routes_[to];
  if (last <= route.closed) return;
  const VisitNumber first = last - std::min<VisitNumber>(last - route.closed, kVisitPlaces) + 1;
  route.closed = last;
  for (VisitNumber place = first; place <= last && route.open != 0; ++place) {
    Route::Sent& sent = route.place_of(place);
    if (sent.request == nullptr || sent.number > last) continue;
    route.ring.receipt(sent.number).try_claim(sent.number, VisitStage::kTakenBack);
    end_by_receipt(to, sent, tries_again);
    if (sent.request != nullptr) route.closed = std::min(route.closed, sent.number - 1);
  }
}

void Dispatcher::end_by_receipt(MemberIndex to, Route::Sent& sent, bool tries_again) {
  Route& route = *routes_[to];
  const VisitStage stage = route.ring.receipt(sent.number).stage(sent.number);
  if (stage <= VisitStage::kRunning) return;
  if (stage >= VisitStage::kVisited) return end(route, sent, tries_again);
  if (!try_take_back_followers(to, *sent.request)) return;
  for (Route::Sent* next = &sent; next != nullptr;) {
    Route::Sent& unmade = *std::exchange(next, sent_to(to, next->request->later));
    end(route, unmade, tries_again);
  }
}

bool Dispatcher::try_take_back_followers(MemberIndex to, const VisitRequest& request) {
  for (const Route::Sent* sent = sent_to(to, request.later); sent != nullptr;
       sent = sent_to(to, sent->request->later)) {
    Receipt& receipt = routes_[to]->ring.receipt(sent->number);
    receipt.try_claim(sent->number, VisitStage::kTakenBack);
    const VisitStage stage = receipt.stage(sent->number);
    FARHEAP_CHECK(stage < VisitStage::kVisited);
    if (stage <= VisitStage::kRunning) return false;
  }
  return true;
}

void Dispatcher::end(Route& route, Route::Sent& sent, bool tries_again) {
  const Receipt& receipt = route.ring.receipt(sent.number);
  const VisitStage stage = receipt.stage(sent.number);
  VisitRequest& request = *std::exchange(sent.request, nullptr);
  request.stage = LineStage::kFree;
  --route.open;
  if (stage == VisitStage::kVisited) {
    request.note = receipt.note();
    settled_.finish(request, VisitOutcome::kVisited);
  } else if (stage == VisitStage::kAbsent && space_.is_open()) {
    settled_.finish(request, VisitOutcome::kAbsent);
  } else if (stage == VisitStage::kThrew) {
    auto* const error = reinterpret_cast<std::exception_ptr*>(receipt.note());  // NOLINT(*-to-ptr)
    request.batch->note_error(*std::unique_ptr<std::exception_ptr>(error));
    settled_.finish(request, VisitOutcome::kFailed);
  } else if (stage == VisitStage::kTakenBack && tries_again && request.earlier == nullptr) {
    queues_[own_].push_back(&request);
    queued_for_ |= only_bit(own_);
  } else {
    settled_.give_up(request);
  }
}

}  // namespace farheap::runtime
