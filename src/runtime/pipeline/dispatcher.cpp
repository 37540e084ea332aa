#include "runtime/pipeline/dispatcher.hpp"

#include <algorithm>
#include <chrono>
#include <cstring>
#include <exception>
#include <memory>
#include <utility>

#include "base/bits.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::runtime {
namespace {

using detail::VisitRequest;

// Members come and go, and the deaf recover, with no change in the roster.
constexpr Duration kRoutingPeriod = std::chrono::microseconds(100);
// For a keeper that has taken a visit and still seems to be there. It covers a repeated read.
constexpr Duration kPatienceWithKeeper = std::chrono::microseconds(500);
constexpr Duration kPatienceWithOwnVisit = std::chrono::milliseconds(5);
// The rest of a ring keeps moving round those that are open.
constexpr std::uint32_t kMostOpenLines = VisitRing::kLines / 4 * 3;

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

bool has_free_line(VisitRing& ring) {
  if (ring.sent - ring.known_taken == VisitRing::kLines) {
    ring.known_taken = ring.taken.load(std::memory_order_acquire);
  }
  return ring.sent - ring.known_taken != VisitRing::kLines && ring.open_lines < kMostOpenLines;
}

}  // namespace

Dispatcher::Dispatcher(const CoreSpace& space, const ShardDeal& deal,
                       const Circle::Membership& membership)
    : space_(space), deal_(deal), circle_(membership.circle()), own_(membership.index()) {}

void Dispatcher::follow(const Roster::View& view, std::size_t partitions, Instant now) {
  if (view.revision == view_revision_ && now < follow_at_) return;
  view_revision_ = view.revision;
  follow_at_ = now + kRoutingPeriod;
  for_each_bit(deaf_, [this](std::size_t member) {
    const VisitRing& ring = circle_.ring(own_, static_cast<MemberIndex>(member));
    if (ring.taken.load(std::memory_order_relaxed) == ring.sent) deaf_ &= ~only_bit(member);
  });
  keepers_ = only_bit(own_);
  for (std::size_t partition = 0; partition < partitions; ++partition) {
    const MemberIndex keeper = (view.kept & only_partition(partition)) != 0
                                   ? own_
                                   : circle_.member_on(view.keepers[partition], own_);
    routes_[partition] = (deaf_ & only_bit(keeper)) != 0 ? own_ : keeper;
    keepers_ |= only_bit(routes_[partition]);
  }
}

[[gnu::flatten]] void Dispatcher::queue(std::span<VisitRequest> requests) {
  for (VisitRequest& request : requests) {
    const std::uint64_t hash = request.key.size() == VisitLine::kShortKeyBytes
                                   ? space_.hash({request.key.data(), VisitLine::kShortKeyBytes})
                                   : space_.hash(request.key);
    const MemberIndex to = routes_[deal_.of_hash(hash)];
    queues_[to].push_back(&request);
    queued_for_ |= only_bit(to);
  }
}

void Dispatcher::send(Instant now) {
  for_each_bit(std::exchange(queued_for_, 0) & ~only_bit(own_), [&](std::size_t to) {
    send_to(static_cast<MemberIndex>(to), now);
    queues_[own_].insert(queues_[own_].end(), queues_[to].begin(), queues_[to].end());
    queues_[to].clear();
  });
  if (!queues_[own_].empty()) send_to(own_, now);
  if (!queues_[own_].empty()) queued_for_ = only_bit(own_);
}

void Dispatcher::send_to(MemberIndex to, Instant now) {
  VisitRing& ring = circle_.open_ring(own_, to);
  std::vector<VisitRequest*>& queue = queues_[to];
  std::span<VisitRequest* const> left = queue;
  for (; !left.empty() && has_free_line(ring); ++ring.sent) {
    const bool is_open = ring.is_open[ring.sent % VisitRing::kLines];
    const auto count = static_cast<std::uint32_t>(
        std::min<std::size_t>(left.size(), is_open ? 0 : VisitLine::kVisits));
    if (!is_open) fill(ring, left.first(count), to, now);
    left = left.subspan(count);
    ring.line(ring.sent).header.store(VisitLine::header_of(ring.sent, count),
                                      std::memory_order_release);
  }
  queue.erase(queue.begin(), queue.end() - std::ssize(left));
}

void Dispatcher::fill(VisitRing& ring, std::span<VisitRequest* const> requests, MemberIndex to,
                      Instant now) {
  VisitLine& line = ring.line(ring.sent);
  Parcel& parcel = parcels_.emplace_back(
      Parcel{.line = &line,
             .requests = {},
             .due = now + (to == own_ ? kPatienceWithOwnVisit : Roster::kLateTime),
             .number = ring.sent,
             .to = to,
             .open = static_cast<std::uint8_t>(only_bit(requests.size()) - 1),
             .was_collected = to == own_});
  for (std::size_t place = 0; place < requests.size(); ++place) {
    const VisitRequest& request = *(parcel.requests[place] = requests[place]);
    line.keys[place].store(key_word_of(request.key), std::memory_order_relaxed);
    line.notes[place].store(request.note, std::memory_order_relaxed);
    line.states[place].store(
        VisitState::queued(ring.sent / VisitRing::kLines, request.key.size(), request.writes),
        std::memory_order_relaxed);
  }
  ring.is_open[ring.sent % VisitRing::kLines] = true;
  ++ring.open_lines;
}

void Dispatcher::settle(Instant now, bool gives_up_all, Settled& settled) {
  for (std::size_t i = 0; i < parcels_.size();) {
    Parcel& parcel = parcels_[i];
    if (gives_up_all || is_overdue(parcel, now)) [[unlikely]]
      take_back(parcel);
    take_outcomes(parcel, gives_up_all, settled);
    if (parcel.open != 0) {
      ++i;
      continue;
    }
    VisitRing& ring = circle_.ring(own_, parcel.to);
    ring.is_open[parcel.number % VisitRing::kLines] = false;
    --ring.open_lines;
    parcel = parcels_.back();
    parcels_.pop_back();
  }
  if (!gives_up_all) return;
  for_each_bit(std::exchange(queued_for_, 0), [&](std::size_t to) {
    settled.given_up.insert(settled.given_up.end(), queues_[to].begin(), queues_[to].end());
    queues_[to].clear();
  });
}

bool Dispatcher::is_overdue(Parcel& parcel, Instant now) {
  if ((keepers_ & only_bit(parcel.to)) == 0) return true;
  if (now < parcel.due) return false;
  if (parcel.was_collected) return true;
  const std::uint32_t taken = circle_.ring(own_, parcel.to).taken.load(std::memory_order_relaxed);
  if (parcel.number - taken < VisitRing::kLines) {
    deaf_ |= only_bit(parcel.to);
    follow_at_ = now;
    return true;
  }
  parcel.was_collected = true;
  parcel.due = now + kPatienceWithKeeper;
  return false;
}

void Dispatcher::take_back(const Parcel& parcel) {
  for_each_bit(parcel.open, [&](std::size_t place) {
    std::atomic<std::uint32_t>& state = parcel.line->states[place];
    std::uint32_t seen = state.load(std::memory_order_relaxed);
    if (VisitState::stage(seen) != VisitStage::kQueued) return;
    state.compare_exchange_strong(seen, VisitState::at(VisitStage::kTakenBack, seen));
  });
}

void Dispatcher::take_outcomes(Parcel& parcel, bool gives_up_all, Settled& settled) {
  const VisitLine& line = *parcel.line;
  unsigned ended = 0;
  unsigned visited = 0;
  for (unsigned place = 0; place < VisitLine::kVisits; ++place) {
    const VisitStage stage = VisitState::stage(line.states[place].load(std::memory_order_acquire));
    ended |= static_cast<unsigned>(stage > VisitStage::kRunning) << place;
    visited |= static_cast<unsigned>(stage == VisitStage::kVisited) << place;
  }
  ended &= parcel.open;
  parcel.open = static_cast<std::uint8_t>(parcel.open ^ ended);
  for_each_bit(ended & visited, [&](std::size_t place) {
    parcel.requests[place]->note = line.notes[place].load(std::memory_order_relaxed);
    settled.finish(*parcel.requests[place], VisitOutcome::kVisited);
  });
  for_each_bit(ended & ~visited,
               [&](std::size_t place) { take_unusual(parcel, place, gives_up_all, settled); });
}

[[gnu::noinline]] void Dispatcher::take_unusual(const Parcel& parcel, std::size_t place,
                                                bool gives_up_all, Settled& settled) {
  VisitRequest& request = *parcel.requests[place];
  const VisitStage stage = VisitState::stage(parcel.line->states[place].load());
  if (stage == VisitStage::kAbsent) {
    settled.finish(request, VisitOutcome::kAbsent);
  } else if (stage == VisitStage::kThrew) {
    const std::unique_ptr<std::exception_ptr> error(  // NOLINTNEXTLINE(performance-no-int-to-ptr)
        reinterpret_cast<std::exception_ptr*>(parcel.line->notes[place].load()));
    request.batch->note_error(*error);
    settled.finish(request, VisitOutcome::kFailed);
  } else if (stage == VisitStage::kTakenBack && parcel.to != own_ && !gives_up_all) {
    queues_[own_].push_back(&request);
    queued_for_ |= only_bit(own_);
  } else {
    settled.given_up.push_back(&request);
  }
}

}  // namespace farheap::runtime
