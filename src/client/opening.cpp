#include "client/opening.hpp"

#include <chrono>
#include <string>
#include <utility>

#include "farheap/errors.hpp"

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
constexpr Duration kTimeToLetGo =
    protocol::RequestHandover::kSilenceToLetGo + std::chrono::seconds(1);

}  // namespace

Opening::Opening(SessionContext& context, CoordinatorLink& coordinator, protocol::OpenHeap request,
                 Manner manner, CoordinatorLink::OnReply decided)
    : context_(context),
      coordinator_(coordinator),
      request_(std::move(request)),
      manner_(std::move(manner)),
      decided_(std::move(decided)),
      wait_ends_(context.deadline(manner_.wait_for_owner)),
      deadline_(context.deadline()),
      next_try_(context.now) {}

bool Opening::is_time_to_take_over() {
  return request_.take_over && has_met_owner_ && (is_ignored_ || context_.has_passed(wait_ends_));
}

void Opening::advance() {
  if (!next_try_ || !context_.due(*next_try_)) return;
  next_try_.reset();
  if (is_time_to_take_over()) {
    may_have_deposed_ = true;
    return coordinator_.insist(request_, decided_);
  }
  if (has_met_owner_ && manner_.replace_silent_owner_after) {
    may_have_deposed_ = true;
    request_.replace_after_ms = static_cast<std::uint64_t>(
        std::chrono::ceil<std::chrono::milliseconds>(*manner_.replace_silent_owner_after).count());
  }
  // Once asked, the leader no longer takes closed connections for a crash. A takeover has no time
  // for that.
  const bool asks = manner_.asks_for_handover && (has_met_owner_ || !request_.take_over);
  if (asks && !context_.has_passed(wait_ends_)) ask_for_handover();
  protocol::OpenHeap if_free = request_;
  if_free.take_over = false;
  coordinator_.ask(std::move(if_free), [this](const auto& reply) { on_reply(reply); });
}

void Opening::ask_for_handover() {
  coordinator_.ask(protocol::RequestHandover{.name = request_.name}, [this](const auto& reply) {
    if (reply.verdict != Verdict::kOk) return;
    was_heeded_ = true;
    heed_by_.reset();
    unheeding_answers_ = 0;
  });
}

bool Opening::has_just_seen_end(const protocol::HeapReply& reply) {
  if (reply.owner_token == 0 || reply.owner_token == request_.ended_owner || !manner_.has_ended ||
      !manner_.has_ended(reply.owner_site, reply.owner_token)) {
    return false;
  }
  request_.ended_owner = reply.owner_token;
  return true;
}

void Opening::on_reply(const protocol::HeapReply& reply) {
  if (has_just_seen_end(reply)) {
    next_try_ = context_.now;
    return;
  }
  const bool is_first_meeting = !has_met_owner_;
  if (reply.verdict == Verdict::kInUse) {
    const Instant end = wait_ends_ + (was_heeded_ ? kTimeToLetGo : Duration::zero());
    // A silent owner is named, and the leader has yet to hear of the caller's patience.
    const bool may_replace =
        is_first_meeting && reply.owner_token != 0 && manner_.replace_silent_owner_after;
    if (!request_.take_over && !may_replace && context_.has_passed(end)) return decided_(reply);
    if (!heed_by_) heed_by_ = context_.deadline(kTimeToHeed);
    is_ignored_ = ++unheeding_answers_ >= kAnswersToHeed && context_.has_passed(*heed_by_);
  } else if (reply.verdict != Verdict::kRetry) {
    return decided_(reply);
  }
  if (reply.verdict == Verdict::kInUse || reply.is_asking_owner) {
    has_met_owner_ = true;
    if (manner_.wait_for_owner != Duration::zero() || manner_.replace_silent_owner_after)
      deadline_ = context_.deadline();
  }
  const bool is_in_handover = manner_.asks_for_handover && has_met_owner_;
  next_try_ = context_.now;
  if (!is_time_to_take_over())
    *next_try_ += is_in_handover ? kBetweenTriesInHandover : kBetweenTries;
}

std::exception_ptr Opening::explain(const std::exception_ptr& failure) const {
  try {
    std::rethrow_exception(failure);
  } catch (const Unavailable& cause) {
    if (!may_have_deposed_) return failure;
    return make_error<OutcomeUnknown>(std::string(cause.what()) +
                                      "; its last owner may have been fenced, so open it again");
  } catch (const Error&) {
    return failure;
  }
}

}  // namespace farheap::client
