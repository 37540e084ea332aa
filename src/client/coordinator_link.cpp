#include "client/coordinator_link.hpp"

#include <algorithm>
#include <utility>

#include "base/units.hpp"
#include "farheap/errors.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::Verdict;

constexpr Duration kRetryPause = 50ms;
constexpr Duration kLongestPause = 400ms;
constexpr Duration kPatience = 1s;
constexpr Duration kPatienceWithTheOnlyOne = 8s;
constexpr Duration kWatchInterval = 20ms;
constexpr Duration kBeatAfter = 1s;
constexpr Duration kOutOfTouchAfter = 1500ms;
/// Every idle heap of the pool may be redialling at once.
constexpr Duration kPatienceWithAHeartbeat = 2s;
constexpr Duration kLongestPauseWithAHeartbeat = 2s;

}  // namespace

std::exception_ptr error_in(const protocol::HeapReply& reply) {
  switch (reply.verdict) {
    case Verdict::kOk:
      return nullptr;
    case Verdict::kNotFound:
      return make_error<NotFound>(reply.message);
    case Verdict::kInUse:
      return make_error<HeapInUse>(reply.message);
    case Verdict::kFenced:
      return make_error<Fenced>(reply.message);
    case Verdict::kPoolFull:
      return make_error<PoolFull>(reply.message);
    case Verdict::kDenied:
      return make_error<AccessDenied>(reply.message);
    default:
      return make_error<InvalidArgument>(reply.message);
  }
}

CoordinatorLink::CoordinatorLink(SessionContext& context, std::vector<std::string> addresses,
                                 OnRecord on_record)
    : context_(context),
      addresses_(std::move(addresses)),
      on_record_(std::move(on_record)),
      trouble_("the coordinator at " + addresses_.front() + " does not answer") {}

protocol::Ownership CoordinatorLink::ownership() const {
  const protocol::HeapRecord& record = context_.record;
  return {record.heap, record.owner_epoch, record.owner_token, record.epoch, record.id};
}

std::exception_ptr CoordinatorLink::unavailable(const std::string& what) const {
  if (!accepted_ && refusal_) return refusal_;
  return make_error<Unavailable>(what + " within " + format_duration(context_.timeout) + ": " +
                                 trouble_);
}

void CoordinatorLink::on_frame(std::string_view frame) {
  const auto message = protocol::decode_control(frame);
  const auto* reply = message ? std::get_if<protocol::HeapReply>(&*message) : nullptr;
  accepted_ = accepted_ || message.has_value();
  if (reply == nullptr || reply->request != heartbeat_) heard_at_ = context_.now;
  if (reply != nullptr && reply->verdict != Verdict::kNotLeader) leader_heard_at_ = context_.now;
  if (!message) {
    on_end({LinkEnd::Kind::kIncompatible,
            addresses_[address_] + " is not a coordinator of this version; check FARHEAP_POOL"});
  } else if (reply != nullptr) {
    on_reply(*reply);
  } else if (const auto* update = std::get_if<protocol::RecordUpdate>(&*message)) {
    on_record_(update->record);
  } else if (std::holds_alternative<protocol::OwnerPing>(*message)) {
    context_.send(link_, protocol::encode_control(*message));
  } else if (std::holds_alternative<protocol::RecallCredit>(*message)) {
    leader_heard_at_ = context_.now;
    context_.credit_recalled = true;
  } else if (std::holds_alternative<protocol::HandoverNotice>(*message)) {
    leader_heard_at_ = context_.now;
    heed_handover_notice();
  }
}

void CoordinatorLink::heed_handover_notice() {
  if (!context_.hands_over) return;
  context_.handover_requested = true;
  context_.send(link_, protocol::encode_control(protocol::HandingOver{.owner = ownership()}));
}

void CoordinatorLink::on_reply(const protocol::HeapReply& reply) {
  const auto found = pending_.find(reply.request);
  if (found == pending_.end()) return;
  if (reply.verdict == Verdict::kNotLeader) {
    move_on("no coordinator leads; check that they can reach etcd");
    return;
  }
  failures_ = 0;
  timeouts_ = 0;
  if (reply.verdict == Verdict::kRetry && reply.request != heartbeat_) trouble_ = reply.message;
  if (reply.verdict == Verdict::kRetry && found->second.insistent) {
    found->second.sent = false;
    found->second.when = context_.now + kRetryPause;
    return;
  }
  const OnReply callback = std::move(found->second.on_reply);
  pending_.erase(found);
  if (reply.verdict == Verdict::kFenced) context_.fence();
  if (reply.record) on_record_(*reply.record);
  callback(reply);
}

void CoordinatorLink::on_end(const LinkEnd& end) {
  context_.heed(end);
  if (end.refused() && !accepted_) note_refusal(end);
  move_on(end.message);
}

void CoordinatorLink::note_refusal(const LinkEnd& end) {
  refusal_ = end.kind == LinkEnd::Kind::kWrongKey ? make_error<AccessDenied>(end.message)
                                                  : make_error<InvalidArgument>(end.message);
  refusers_.insert(addresses_[address_]);
  if (refusers_ == std::set(addresses_.begin(), addresses_.end())) context_.fail(refusal_);
}

void CoordinatorLink::move_on(std::string trouble) {
  trouble_ = std::move(trouble);
  hang_up();
  address_ = (address_ + 1) % addresses_.size();
  ++failures_;
  moved_on_at_ = context_.now;
  if (!only_beating()) context_.record_is_stale = true;
  for (auto& [id, pending] : pending_) pending.sent = false;
}

void CoordinatorLink::watch_if_needed() {
  if (context_.record.heap == 0 || context_.failure || !context_.record_is_stale ||
      watch_pending_ || !context_.due(watch_at_)) {
    return;
  }
  context_.record_is_stale = false;
  watch_pending_ = true;
  insist(protocol::Watch{.owner = ownership()}, [this](const protocol::HeapReply& reply) {
    watch_pending_ = false;
    // A coordinator whose etcd was wiped knows nothing of the heap until it has rebuilt the record.
    const bool watching = reply.verdict == Verdict::kOk;
    watch_at_ = context_.now + (watching ? kWatchInterval : kLongestPause);
    if (!watching) context_.record_is_stale = true;
  });
}

void CoordinatorLink::beat_if_idle() {
  if (context_.record.heap == 0 || context_.failure || !pending_.empty() ||
      !context_.due(leader_heard_at_ + kBeatAfter)) {
    return;
  }
  ask(protocol::OwnerHeartbeat{.owner = ownership()}, [this, first = link_](const auto& /*reply*/) {
    if (link_ != first) context_.record_is_stale = true;
  });
  heartbeat_ = last_request_;
}

bool CoordinatorLink::out_of_touch() { return context_.due(leader_heard_at_ + kOutOfTouchAfter); }

// Patience grows, so that a crowd of clients does not keep redialling a leader that is only busy.
Duration CoordinatorLink::patience() const {
  // With nobody else to ask, only a broken link is worth another handshake.
  // A firewall may have forgotten one that was idle.
  const bool was_idle = !only_beating() && std::ranges::any_of(pending_, [&](const auto& entry) {
    return (entry.second.sent ? entry.second.when : context_.now) >= heard_at_ + kPatience;
  });
  if (addresses_.size() == 1 && !(was_idle && link_ != 0 && timeouts_ == 0)) {
    return kPatienceWithTheOnlyOne * (1 + std::min<std::size_t>(timeouts_, 1));
  }
  const Duration grown = kPatience * (1 + std::min<std::size_t>(timeouts_ / addresses_.size(), 3));
  return only_beating() ? std::max(grown, kPatienceWithAHeartbeat) : grown;
}

// Pauses grow, so that thousands of heaps with no coordinator to talk to stay quiet.
Instant CoordinatorLink::dial_at() const {
  if (failures_ % addresses_.size() != 0) return moved_on_at_;
  const auto rounds = static_cast<int>(failures_ / addresses_.size());
  return moved_on_at_ + std::min(kRetryPause * rounds,
                                 only_beating() ? kLongestPauseWithAHeartbeat : kLongestPause);
}

void CoordinatorLink::advance() {
  if (!context_.only_reads) {
    watch_if_needed();
    beat_if_idle();
  }
  const Duration limit = patience();
  const bool overdue = std::ranges::any_of(pending_, [&](const auto& entry) {
    return entry.second.sent && context_.due(entry.second.when + limit);
  });
  if (overdue) {
    ++timeouts_;
    if (context_.record.heap != 0 && !context_.only_reads)
      context_.send(link_, protocol::encode_control(protocol::Farewell{.owner = ownership()}));
    move_on("the coordinator at " + addresses_[address_] + " does not answer");
  }
  if (link_ == 0) {
    if (pending_.empty() || !context_.due(dial_at())) return;
    link_ = context_.dial(addresses_[address_]);
    heard_at_ = context_.now;
  }
  for (auto& [id, pending] : pending_) {
    if (pending.sent || !context_.due(pending.when)) continue;
    context_.send(link_, pending.frame);
    pending.sent = true;
    pending.when = context_.now;
    context_.due(context_.now + limit);
  }
}

void CoordinatorLink::forget_requests() { pending_.clear(); }

void CoordinatorLink::hang_up() {
  if (link_ != 0) context_.io.hang_up(std::exchange(link_, 0));
}

}  // namespace farheap::client
