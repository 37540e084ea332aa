#include "cluster/operator_client.hpp"

#include <algorithm>
#include <list>
#include <optional>
#include <utility>

#include "farheap/errors.hpp"
#include "protocol/control.hpp"
#include "protocol/unfinished_name.hpp"
#include "transport/connection.hpp"

namespace farheap::cluster {
namespace {

using namespace std::chrono_literals;
using protocol::OperatorReply;
using protocol::Verdict;
using transport::CloseReason;

/// Keeps asking one coordinator until it gives a final answer.
class Asker {
 public:
  Asker(transport::EventLoop& loop, const transport::Address& address,
        const transport::Credentials& secret, std::string request)
      : loop_(loop),
        address_(address),
        secret_(secret),
        request_(std::move(request)),
        again_(loop, [this] { ask(); }),
        last_{Verdict::kRetry, "coordinator " + address.text() + " does not answer"} {
    ask();
  }

  const OperatorReply& last() const { return last_; }
  bool final() const {
    return last_.verdict != Verdict::kRetry && last_.verdict != Verdict::kNotLeader;
  }
  /// It has another secret or protocol, which may be its own fault.
  bool shut_out() const { return final() && !accepted_; }
  bool accepted() const { return accepted_; }
  /// When it last said "not yet".
  Instant at_work_at() const { return at_work_at_; }

 private:
  void ask() {
    if (!connection_) {
      connection_ = transport::Connection::connect(
          loop_, address_, secret_,
          {.on_frame = [this](std::string_view frame) { answered(frame); },
           .on_close = [this](const CloseReason& reason) { closed(reason); }});
    }
    connection_->send(request_);
  }

  void answered(std::string_view frame) {
    const auto message = protocol::decode_control(frame);
    if (message && std::holds_alternative<protocol::UnknownMessage>(*message)) return;
    const auto* reply = message ? std::get_if<OperatorReply>(&*message) : nullptr;
    accepted_ = reply != nullptr;
    if (accepted_ && reply->verdict == Verdict::kRetry) at_work_at_ = Clock::now();
    note(reply != nullptr
             ? *reply
             : OperatorReply{Verdict::kInvalid, address_.text() + " is not a coordinator"});
  }

  void closed(const CloseReason& reason) {
    Verdict verdict = Verdict::kRetry;
    if (reason.kind == CloseReason::Kind::kWrongKey) verdict = Verdict::kDenied;
    if (reason.kind == CloseReason::Kind::kWrongVersion) verdict = Verdict::kInvalid;
    if (verdict != Verdict::kRetry && !final()) accepted_ = false;
    note({verdict, reason.message});
    connection_.reset();
  }

  void note(OperatorReply reply) {
    if (final()) return;
    last_ = std::move(reply);
    if (!final()) again_.start_after(30ms);
  }

  transport::EventLoop& loop_;
  const transport::Address& address_;
  const transport::Credentials& secret_;
  std::string request_;
  transport::Timer again_;
  OperatorReply last_;
  bool accepted_ = false;
  Instant at_work_at_;
  std::unique_ptr<transport::Connection> connection_;
};

std::string body_or_throw(const OperatorReply& reply) {
  switch (reply.verdict) {
    case Verdict::kOk:
      return reply.body;
    case Verdict::kNotFound:
      throw NotFound(reply.body);
    case Verdict::kInUse:
      throw HeapInUse(reply.body);
    case Verdict::kPoolFull:
      throw PoolFull(reply.body);
    case Verdict::kDenied:
      throw AccessDenied(reply.body);
    default:
      throw InvalidArgument(reply.body);
  }
}

}  // namespace

OperatorClient::OperatorClient(const std::string& pool, transport::Credentials secret)
    : coordinators_(transport::Address::parse_list(pool)), secret_(std::move(secret)) {}

std::string OperatorClient::call(const std::string& command, const std::string& arguments,
                                 Duration timeout, Duration longest_work) const {
  const Instant start = Clock::now();
  Instant deadline = start + timeout;
  const std::string request = protocol::encode_control(protocol::OperatorCall{command, arguments});
  // All are asked at once: only the leader acts, and a paused one delays nothing.
  transport::EventLoop loop;
  std::list<Asker> askers;
  for (const auto& address : coordinators_) askers.emplace_back(loop, address, secret_, request);
  for (Instant now = Clock::now(); now < deadline; now = Clock::now()) {
    loop.run_once(deadline - now);
    for (const Asker& asker : askers) {
      if (asker.final() && asker.accepted()) return body_or_throw(asker.last());
      if (asker.last().body == protocol::kUnderRepair) throw Unavailable(asker.last().body);
      deadline = std::max(deadline, std::min(asker.at_work_at() + timeout, start + longest_work));
    }
    if (std::ranges::all_of(askers, &Asker::shut_out)) break;
  }
  const auto refuser = std::ranges::find_if(askers, &Asker::shut_out);
  if (refuser != askers.end() && std::ranges::none_of(askers, &Asker::accepted)) {
    return body_or_throw(refuser->last());
  }
  std::string message = "no coordinator gave an answer";
  for (const Asker& asker : askers) message += "\n  " + asker.last().body;
  throw Unavailable(message);
}

}  // namespace farheap::cluster
