#include "client/reader/direct_reader.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestUsualTurn = 50us;
constexpr Duration kTurnMemory = 250us;
constexpr Duration kShortestGather = 20us;
constexpr Duration kLongestGather = 36us;
constexpr Duration kUntilFull = 1h;

constexpr Duration kBorrowingGap = 20ms;
constexpr Duration kLongestDisuse = 1s;

}  // namespace

DirectReader::~DirectReader() {
  for (const auto& [copy, link, worker] : links_) {
    link->forget_reads();
    reader_.take_back(*link, *copy, worker);
  }
}

void DirectReader::enqueue_slowly(Read& read, Copy* copy) {
  const Borrowed found = copy != nullptr ? link_to(*copy, read.started) : Borrowed{};
  DirectLink* const link = found.link;
  if (link == nullptr || !link->takes_reads(read.started)) {
    if (sink_.try_share(read))
      reader_.reroute(read, link != nullptr ? link->to_avoid(read.started) : nullptr);
    return;
  }
  if (std::ranges::find(active_, link) == active_.end()) active_.push_back(link);
  last_ = found;
  link->enqueue(read);
}

DirectReader::Borrowed DirectReader::link_to(Copy& copy, Instant now) {
  const bool is_own = copy.server.id == own_server_;
  const auto worker = static_cast<std::uint32_t>(is_own ? turn_ % copy.links.size() : 0);
  for (const Borrowed& each : links_) {
    if (each.copy == &copy && each.worker == worker) return each;
  }
  if (now < borrow_at_) return {};
  links_.reserve(links_.size() + 1);
  DirectLink* const link = reader_.try_lend(copy, worker, is_own || own_server_ == 0);
  if (link != nullptr) return links_.emplace_back(&copy, link, worker);
  borrow_at_ = now + kBorrowingGap;
  return {};
}

Duration DirectReader::gather_time() const {
  return std::clamp(2 * mean_turn_, kShortestGather, kLongestGather);
}

// With several servers, it sends half as often to each. Requests would otherwise take all the time
// that it needs to catch up after a stall.
Duration DirectReader::present_gather_time() const {
  const int stretch = own_server_ == 0 && links_.size() > 1 ? 2 : 1;
  return idle_since_send_ >= stretch * kExchangeTime ? kLeastGather : stretch * gather_time();
}

void DirectReader::send_due(DirectLink& link, Instant now, Duration gather_time) {
  if (!link.send_due(now, gather_time)) return;
  idle_since_send_ = {};
  mean_gap_ += (std::min(now - std::exchange(last_sent_, now), kLongGap) - mean_gap_) / 32;
}

// What is nearly due would otherwise wait for the rest of the turn, and gain no read by that.
void DirectReader::send_early() {
  const Duration gather = present_gather_time();
  const Instant now = Clock::now();
  for (DirectLink* link : active_) send_due(*link, now, gather - (gather / 4));
}

bool DirectReader::exchange(Instant now, bool is_idle) {
  const Duration turn = std::clamp(now - std::exchange(last_turn_, now), {}, kLongestUsualTurn);
  mean_turn_ += (turn - mean_turn_) * turn.count() / kTurnMemory.count();
  if (is_idle) idle_since_send_ += std::min(turn, kLongestIdleTurn);
  const Duration gather = present_gather_time();
  bool answered = false;
  bool has_dozers = false;
  for (DirectLink* link : active_) {
    if (link->receive(now, !is_idle, sink_)) {
      answered = true;
      now = Clock::now();
    }
    // A send would hold up those who waited for the reply. See journal/shared-stops.md.
    send_due(*link, now, answered ? kUntilFull : gather);
    has_dozers |= link != last_.link && !link->has_work();
  }
  if (has_dozers) {
    std::erase_if(active_, [this](auto* link) { return link != last_.link && !link->has_work(); });
  }
  if (now >= tidy_at_) [[unlikely]]
    give_back_unused(now);
  return answered;
}

bool DirectReader::take_due_replies(Instant now) {
  bool answered = false;
  for (DirectLink* link : active_)
    answered |= link->is_reply_due(now) && link->receive(now, true, sink_);
  return answered;
}

void DirectReader::give_back_unused(Instant now) {
  tidy_at_ = now + kBorrowingGap;
  std::erase_if(links_, [&](const Borrowed& each) {
    if (each.link->has_work() ||
        (!each.copy->dropped && now < each.link->last_sent() + kLongestDisuse)) {
      return false;
    }
    if (each.link == last_.link) last_ = {};
    std::erase(active_, each.link);
    reader_.take_back(*each.link, *each.copy, each.worker);
    return true;
  });
}

}  // namespace farheap::client
