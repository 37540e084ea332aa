#include "client/opening.hpp"

#include <chrono>
#include <utility>

namespace farheap::client {
namespace {

using protocol::Verdict;

/// Twice this is a part of a handover's pause.
constexpr Duration kBetweenTriesInHandover = std::chrono::milliseconds(4);
constexpr Duration kBetweenTries = std::chrono::milliseconds(50);
constexpr Duration kTimeToHeed = std::chrono::seconds(1);
/// The time alone can run out while nobody leads.
constexpr int kAnswersToHeed = 10;
/// An owner that has heard the last request may yet let go, and the heap would then have none.
constexpr Duration kTimeToLetGo = protocol::OpenHeap::kSilenceToLetGo + std::chrono::seconds(1);

}  // namespace

Opening::Opening(SessionContext& context, CoordinatorLink& coordinator, protocol::OpenHeap request,
                 Manner manner, CoordinatorLink::OnReply decided)
    : context_(context),
      coordinator_(coordinator),
      request_(std::move(request)),
      manner_(manner),
      decided_(std::move(decided)),
      wait_ends_(context.deadline(manner.wait_for_owner)),
      deadline_(context.deadline()) {
  if (manner.wait_for_owner == Duration::zero()) {
    insist();
  } else {
    next_try_ = context.now;
  }
}

void Opening::insist() { coordinator_.insist(request_, decided_); }

void Opening::advance() {
  if (!next_try_ || !context_.due(*next_try_)) return;
  next_try_.reset();
  const bool is_wait_over = context_.has_passed(wait_ends_);
  if (request_.take_over && (is_wait_over || is_ignored_)) return insist();
  // Once asked, the leader no longer takes closed connections for a crash. A takeover has no time
  // for that.
  const bool asks = manner_.asks_for_handover && (has_met_owner_ || !request_.take_over);
  if (asks && !is_wait_over) ask_for_handover();
  protocol::OpenHeap if_free = request_;
  if_free.take_over = false;
  coordinator_.ask(std::move(if_free), [this](const auto& reply) { on_reply(reply); });
}

void Opening::ask_for_handover() {
  coordinator_.ask(protocol::OpenHeap::handover_request(request_.name), [this](const auto& reply) {
    if (reply.verdict != Verdict::kOk) return;
    was_heeded_ = true;
    heed_by_.reset();
    unheeding_answers_ = 0;
  });
}

void Opening::on_reply(const protocol::HeapReply& reply) {
  if (reply.verdict == Verdict::kInUse) {
    const Instant end = wait_ends_ + (was_heeded_ ? kTimeToLetGo : Duration::zero());
    if (!request_.take_over && context_.has_passed(end)) return decided_(reply);
    if (!heed_by_) heed_by_ = context_.deadline(kTimeToHeed);
    is_ignored_ = ++unheeding_answers_ >= kAnswersToHeed && context_.has_passed(*heed_by_);
  } else if (reply.verdict != Verdict::kRetry) {
    return decided_(reply);
  }
  if (reply.verdict == Verdict::kInUse || reply.message == protocol::OpenHeap::kOwnerIsAsked) {
    has_met_owner_ = true;
    deadline_ = context_.deadline();
  }
  const bool is_in_handover = manner_.asks_for_handover && has_met_owner_;
  next_try_ = context_.now + (is_in_handover ? kBetweenTriesInHandover : kBetweenTries);
}

}  // namespace farheap::client
