#include "runtime/pipeline/dispatcher.hpp"

#include <algorithm>
#include <chrono>
#include <cstring>
#include <exception>
#include <memory>
#include <utility>

#include "base/bits.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::runtime {
namespace {

using detail::VisitRequest;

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

void Dispatcher::Settled::note_deadline(detail::VisitBatch& batch) {
  if (batch.error) return;
  batch.error = deadline_error();
  batch.error_is_deadline = true;
}

bool Dispatcher::Settled::try_expire(VisitRequest& request) {
  if (!request.batch->has_expired) return false;
  note_deadline(*request.batch);
  finish(request, VisitOutcome::kExpired);
  return true;
}

void Dispatcher::Settled::drop_expired(std::vector<VisitRequest*>& requests) {
  std::erase_if(requests, [this](VisitRequest* request) { return try_expire(*request); });
}

Dispatcher::Dispatcher(const CoreSpace& space, const ShardDeal& deal,
                       const Circle::Membership& membership)
    : space_(space), deal_(deal), circle_(membership.circle()), own_(membership.index()) {}

void Dispatcher::follow(const Roster::View& view, std::size_t partitions, Instant now) {
  if (view.revision == view_revision_ && now < follow_at_) return;
  if (std::exchange(view_revision_, view.revision) != view.revision)
    shares_.cut(partitions, std::span(view.weights).first(view.shares));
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
    const std::uint64_t hash = request.key.size() == VisitLine::kShortKeyBytes
                                   ? space_.hash({request.key.data(), VisitLine::kShortKeyBytes})
                                   : space_.hash(request.key);
    const MemberIndex to = keeper_of_[shares_.of_key(deal_.of_hash(hash), hash)];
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

void Dispatcher::send_to(MemberIndex to) {
  Route& route = route_to(to);
  VisitRing& ring = route.ring;
  std::vector<VisitRequest*>& queue = queues_[to];
  auto next = queue.begin();
  while (next != queue.end() && route.open < kMostOpenVisits && is_near_receiver(ring)) {
    VisitLine* const line = ring.visits.next_free();
    if (line == nullptr) break;
    std::uint32_t count = 0;
    for (; count < VisitLine::kItems && next != queue.end(); ++count, ++next) {
      VisitRequest& request = **next;
      VisitNumber number = ring.last_sent + 1;
      while (route.place_of(number).request != nullptr) ++number;
      route.place_of(ring.last_sent = number) = {&request, number};
      line->shapes[count] = {static_cast<std::uint16_t>(number),
                             static_cast<std::uint16_t>(request.key.size()),
                             static_cast<std::uint16_t>(request.writes)};
      line->keys[count] = key_word_of(request.key);
      line->notes[count] = request.note;
    }
    ring.visits.publish(count);
    route.open += count;
    awaited_ |= only_bit(to);
  }
  queue.erase(queue.begin(), next);
}

void Dispatcher::expect_outcomes() const {
  for_each_bit(awaited_, [this](std::size_t to) { routes_[to]->ring.outcomes.expect_to_read(); });
}

void Dispatcher::settle(Instant now, bool gives_up_all, Settled& settled) {
  const bool checks = now >= check_at_;
  if (checks) check_at_ = now + Roster::kLateTime;
  for_each_bit(awaited_, [&](std::size_t to) {
    Route& route = *routes_[to];
    route.ring.outcomes.read_all([&](const OutcomeLine& line, std::uint32_t place) {
      const OutcomeLine::Label label = line.labels[place];
      Route::Sent& sent = route.place_of(label.number);
      // Its receipt may have told already.
      if (sent.request == nullptr || sent.number % OutcomeLine::kNumbers != label.number) return;
      if (label.was_visited == 0) return end_by_receipt(route, sent, false, settled);
      sent.request->note = line.notes[place];
      settled.finish(*std::exchange(sent.request, nullptr), VisitOutcome::kVisited);
      --route.open;
    });
    if (checks) check(static_cast<MemberIndex>(to), now, settled);
    if (gives_up_all || (keepers_ & ~deaf_ & only_bit(to)) == 0) [[unlikely]]
      take_back(route, route.ring.last_sent, true, settled);
    if (route.open != 0) return;
    awaited_ &= ~only_bit(to);
    route.closed = route.ring.last_sent;
  });
  if (!gives_up_all) return;
  for_each_bit(std::exchange(queued_for_, 0), [&](std::size_t to) {
    settled.given_up.insert(settled.given_up.end(), queues_[to].begin(), queues_[to].end());
    queues_[to].clear();
  });
}

void Dispatcher::withdraw_expired(Settled& settled) {
  for_each_bit(awaited_, [&](std::size_t to) {
    Route& route = *routes_[to];
    for (Route::Sent& sent : route.places) {
      if (sent.request == nullptr || !sent.request->batch->has_expired) continue;
      route.ring.receipt(sent.number).try_claim(sent.number, VisitStage::kTakenBack);
      end_by_receipt(route, sent, true, settled);
    }
  });
  for_each_bit(queued_for_, [&](std::size_t to) { settled.drop_expired(queues_[to]); });
}

void Dispatcher::check(MemberIndex to, Instant now, Settled& settled) {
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
  take_back(route, std::exchange(route.to_be_done, route.ring.last_sent), to != own_, settled);
}

void Dispatcher::take_back(Route& route, VisitNumber last, bool tries_again, Settled& settled) {
  if (last <= route.closed) return;
  const VisitNumber first = last - std::min<VisitNumber>(last - route.closed, kVisitPlaces) + 1;
  route.closed = last;
  for (VisitNumber place = first; place <= last && route.open != 0; ++place) {
    Route::Sent& sent = route.place_of(place);
    if (sent.request == nullptr || sent.number > last) continue;
    route.ring.receipt(sent.number).try_claim(sent.number, VisitStage::kTakenBack);
    end_by_receipt(route, sent, tries_again, settled);
    if (sent.request != nullptr) route.closed = std::min(route.closed, sent.number - 1);
  }
}

void Dispatcher::end_by_receipt(Route& route, Route::Sent& sent, bool tries_again,
                                Settled& settled) {
  const Receipt& receipt = route.ring.receipt(sent.number);
  const VisitStage stage = receipt.stage(sent.number);
  if (stage <= VisitStage::kRunning) return;
  VisitRequest& request = *std::exchange(sent.request, nullptr);
  --route.open;
  if (stage == VisitStage::kVisited) {
    request.note = receipt.note();
    settled.finish(request, VisitOutcome::kVisited);
  } else if (stage == VisitStage::kAbsent && space_.is_open()) {
    settled.finish(request, VisitOutcome::kAbsent);
  } else if (stage == VisitStage::kThrew) {
    auto* const error = reinterpret_cast<std::exception_ptr*>(receipt.note());  // NOLINT(*-to-ptr)
    request.batch->note_error(*std::unique_ptr<std::exception_ptr>(error));
    settled.finish(request, VisitOutcome::kFailed);
  } else if (stage == VisitStage::kTakenBack && tries_again) {
    queues_[own_].push_back(&request);
    queued_for_ |= only_bit(own_);
  } else {
    settled.given_up.push_back(&request);
  }
}

}  // namespace farheap::runtime
