#include "runtime/pipeline/dispatcher.hpp"

#include <algorithm>
#include <chrono>
#include <cstring>
#include <exception>
#include <memory>
#include <utility>

#include "base/bits.hpp"
#include "base/branch_free.hpp"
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

}  // namespace

Dispatcher::Dispatcher(const CoreSpace& space, const ShardDeal& deal,
                       const Circle::Membership& membership, Settled& settled)
    : space_(space),
      deal_(deal),
      circle_(membership.circle()),
      own_(membership.index()),
      settled_(settled) {
  queued_.reserve(kMostQueued);
}

Dispatcher::~Dispatcher() {
  for (const std::unique_ptr<Route>& route : routes_) {
    if (route) route->ring.sending = static_cast<const VisitRing::Sending&>(*route);
  }
}

std::size_t Dispatcher::Route::find_room() {
  constexpr std::size_t kSlots = decltype(ring.visits)::kSlots;
  if (last_sent - known_taken >= kSlots)
    known_taken = ring.last_taken.load(std::memory_order_acquire);
  const std::size_t untaken = last_sent - known_taken;
  const std::size_t unheard = last_sent - without_outcome - outcomes_heard;
  FARHEAP_CHECK(untaken <= kSlots && open <= kMostOpenVisits);
  return std::min({kSlots - untaken, kVisitPlaces - unheard, kMostOpenVisits - open});
}

void Dispatcher::Route::try_take_back(VisitNumber number) {
  if (ring.receipt(number).try_claim(number, VisitStage::kTakenBack)) ++without_outcome;
}

Dispatcher::Route& Dispatcher::route_to(MemberIndex to) {
  if (!routes_[to]) routes_[to] = std::make_unique<Route>(circle_.open_ring(own_, to), to);
  return *routes_[to];
}

void Dispatcher::follow(const Roster::View& view, Instant now) {
  if (view.revision == view_revision_ && now < follow_at_) return;
  for_each_bit(deaf_, [this](std::size_t member) {
    const Route& route = *routes_[member];
    if (route.ring.last_taken.load(std::memory_order_relaxed) == route.last_sent)
      deaf_ &= ~only_bit(member);
  });
  keepers_ = only_bit(route_to(own_).to);
  std::uint64_t away = 0;
  for (std::size_t share = 0; share < view.shares; ++share) {
    const MemberIndex keeper =
        share == view.own_share ? own_ : circle_.member_on(view.prompt_keepers[share], own_);
    const bool is_in_reach =
        (deaf_ & only_bit(keeper)) == 0 && (routes_[keeper] || circle_.try_open_ring(own_, keeper));
    route_of_[share] = &route_to(is_in_reach ? keeper : own_);
    keepers_ |= only_bit(route_of_[share]->to);
    if (share != view.own_share && route_of_[share]->to == own_) away |= only_bit(share);
  }
  shares_.follow(deal_, std::span(view.weights).first(view.shares), away);
  view_revision_ = view.revision;
  follow_at_ = now + kRoutingPeriod;
}

// The visits stay in their own order, since a loop for each keeper would end unpredictably.
[[gnu::flatten]] void Dispatcher::queue(std::span<VisitRequest> requests) {
  for (VisitRequest& request : requests) {
    Route& route = *route_of_[shares_.of_key(KeyLines::hash_of(space_, request))];
    route.ring.visits.expect_to_write(route.next_slot++);
    prefetch_for_write(&route.place_of(route.next_slot));
    request.sent_to = route.to;
    queued_.push_back(&request);
  }
}

// Either list may grow meanwhile.
[[gnu::flatten]] void Dispatcher::send() {
  Route& own = *routes_[own_];
  std::size_t sent = 0;
  while (sent != kept_.size() && try_send(own, *kept_[sent])) ++sent;
  kept_.erase(kept_.begin(), kept_.begin() + static_cast<std::ptrdiff_t>(sent));
  for (std::size_t next = 0; next != queued_.size(); ++next) {  // NOLINT(modernize-loop-convert)
    VisitRequest& request = *queued_[next];
    if (!try_send(*routes_[request.sent_to], request) && !try_send(own, request)) [[unlikely]]
      kept_.push_back(&request);
  }
  queued_.clear();
}

inline bool Dispatcher::try_send(Route& route, VisitRequest& request) {
  awaited_ |= only_bit(route.to);  // With no room too, since outcomes may make some.
  if (route.room == 0 || route.place_of(route.last_sent + 1).request != nullptr) [[unlikely]] {
    if (!try_make_room(route)) return false;
  }
  const VisitNumber number = route.last_sent + 1;
  Route::Sent& sent = route.place_of(number);
  sent.number = number;
  request.ring_place = static_cast<std::uint16_t>(number % kVisitPlaces);
  request.sent_to = route.to;
  request.stage = LineStage::kSent;
  // The first of a line follows itself.
  const auto& earlier = or_else<detail::PlaceInLine>(request.earlier, request);
  const VisitNumber after = number - route.places[earlier.ring_place].number;
  if (!is_on(route, earlier) || after >= kVisitPlaces) [[unlikely]] {
    request.stage = LineStage::kFree;
    settled_.lines.wait(request);
    return true;
  }
  sent.request = &request;
  const VisitLabel label{static_cast<std::uint16_t>(request.key.size()),
                         static_cast<std::uint16_t>(after), request.writes};
  route.ring.visits.write(
      number - 1, label.word(),
      {key_word_of(request.key), request.note, KeyLines::hash_of(space_, request)});
  route.next_slot = route.last_sent = number;
  --route.room;
  ++route.open;
  if (settled_.lines.any_waits()) [[unlikely]]
    queue_follower(route, request);
  return true;
}

[[gnu::noinline]] bool Dispatcher::try_make_room(Route& route) {
  for (;; --route.room) {
    if (route.room == 0) route.room = static_cast<std::uint32_t>(route.find_room());
    if (route.room == 0) return false;
    if (route.place_of(route.last_sent + 1).request == nullptr) return true;
    route.ring.visits.write(route.last_sent++, VisitLabel::kBlank, {});
    ++route.without_outcome;
  }
}

inline bool Dispatcher::is_on(const Route& route, const detail::PlaceInLine& place) const {
  return place.stage == LineStage::kSent && place.sent_to == route.to &&
         place.starter == &settled_.starter;
}

Dispatcher::Route::Sent* Dispatcher::sent_on(Route& route, const detail::PlaceInLine* place) const {
  return place != nullptr && is_on(route, *place) ? &route.places[place->ring_place] : nullptr;
}

[[gnu::noinline]] void Dispatcher::queue_follower(const Route& route, const VisitRequest& request) {
  detail::PlaceInLine* const later = request.later;
  if (later == nullptr || later->stage != LineStage::kWaiting ||
      later->starter != &settled_.starter)
    return;
  auto& follower = static_cast<VisitRequest&>(*later);
  if (follower.batch->follows_dropped_write) return;
  follower.sent_to = route.to;
  queued_.push_back(&follower);
  settled_.lines.stop_waiting(follower);
}

void Dispatcher::expect_outcomes() const {
  for_each_bit(awaited_, [this](std::size_t to) {
    routes_[to]->ring.outcomes.expect_to_read(routes_[to]->outcomes_heard);
  });
}

inline void Dispatcher::hear_outcomes(Route& route) {
  const auto hear = [&](std::uint64_t position, std::uint64_t word, std::uint64_t note) {
    const auto [number, was_visited] = OutcomeLabel::of(word);
    route.outcomes_heard = position + 1;
    route.known_taken = choose(number > route.known_taken, number, route.known_taken);
    Route::Sent& sent = route.place_of(number);
    if (sent.request == nullptr || sent.number != number) [[unlikely]]
      return;  // Its receipt has told already.
    if (!was_visited) [[unlikely]]
      return end_by_receipt(route, sent, false);
    sent.request->note = note;
    settled_.finish(*std::exchange(sent.request, nullptr), VisitOutcome::kVisited);
    --route.open;
  };
  route.ring.outcomes.read(route.outcomes_heard, hear);
}

void Dispatcher::settle(Instant now, bool gives_up_all) {
  const bool checks = now >= check_at_;
  if (checks) check_at_ = now + Roster::kLateTime;
  for_each_bit(awaited_, [&](std::size_t to) {
    Route& route = *routes_[to];
    hear_outcomes(route);
    if (checks) check(route, now);
    if (gives_up_all || (keepers_ & ~deaf_ & only_bit(to)) == 0) [[unlikely]]
      take_back(route, route.last_sent, true);
    awaited_ ^= static_cast<std::uint64_t>(route.open == 0) << to;
    route.closed = choose(route.open == 0, route.last_sent, route.closed);
  });
  if (!gives_up_all) return;
  for (VisitRequest* request : std::exchange(kept_, {})) settled_.give_up(*request);
}

void Dispatcher::withdraw_expired() {
  for_each_bit(awaited_, [&](std::size_t to) {
    Route& route = *routes_[to];
    for (Route::Sent& sent : route.places) {
      if (sent.request == nullptr || !sent.request->batch->has_expired) continue;
      route.try_take_back(sent.number);
      end_by_receipt(route, sent, true);
    }
  });
  settled_.drop_expired(kept_);
}

void Dispatcher::check(Route& route, Instant now) {
  const bool is_own = route.to == own_;
  const VisitNumber awaited = std::exchange(route.to_be_taken, route.last_sent);
  if (const Route::Sent& sent = route.place_of(awaited);
      !is_own && route.known_taken < awaited && sent.request != nullptr && sent.number == awaited &&
      route.ring.last_taken.load(std::memory_order_relaxed) < awaited) {
    deaf_ |= only_bit(route.to);
    follow_at_ = now;
  }
  if (now < route.check_done_at) return;
  route.check_done_at = now + (is_own ? kPatienceWithOwnVisit : kPatienceWithKeeper);
  take_back(route, std::exchange(route.to_be_done, route.last_sent), !is_own);
}

void Dispatcher::take_back(Route& route, VisitNumber last, bool tries_again) {
  if (last <= route.closed) return;
  const VisitNumber first = last - std::min<VisitNumber>(last - route.closed, kVisitPlaces) + 1;
  route.closed = last;
  for (VisitNumber place = first; place <= last && route.open != 0; ++place) {
    Route::Sent& sent = route.place_of(place);
    if (sent.request == nullptr || sent.number > last) continue;
    route.try_take_back(sent.number);
    end_by_receipt(route, sent, tries_again);
    if (sent.request != nullptr) route.closed = std::min(route.closed, sent.number - 1);
  }
}

void Dispatcher::end_by_receipt(Route& route, Route::Sent& sent, bool tries_again) {
  const VisitStage stage = route.ring.receipt(sent.number).stage(sent.number);
  if (stage <= VisitStage::kRunning) return;
  if (stage >= VisitStage::kVisited) return end(route, sent, tries_again);
  if (!try_take_back_followers(route, *sent.request)) return;
  for (Route::Sent* next = &sent; next != nullptr;) {
    Route::Sent& unmade = *std::exchange(next, sent_on(route, next->request->later));
    end(route, unmade, tries_again);
  }
}

bool Dispatcher::try_take_back_followers(Route& route, const VisitRequest& request) {
  for (const Route::Sent* sent = sent_on(route, request.later); sent != nullptr;
       sent = sent_on(route, sent->request->later)) {
    route.try_take_back(sent->number);
    const VisitStage stage = route.ring.receipt(sent->number).stage(sent->number);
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
    kept_.push_back(&request);
  } else {
    settled_.give_up(request);
  }
}

}  // namespace farheap::runtime
