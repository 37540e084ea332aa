#include "cluster/operator_client.hpp"

#include <algorithm>
#include <list>
#include <optional>
#include <utility>

#include "farheap/errors.hpp"
#include "protocol/control.hpp"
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
    const auto* reply = message ? std::get_if<OperatorReply>(&*message) : nullptr;
    note(reply != nullptr
             ? *reply
             : OperatorReply{Verdict::kInvalid, address_.text() + " is not a coordinator"});
  }

  void closed(const CloseReason& reason) {
    Verdict verdict = Verdict::kRetry;
    if (reason.kind == CloseReason::Kind::kWrongKey) verdict = Verdict::kDenied;
    if (reason.kind == CloseReason::Kind::kWrongVersion) verdict = Verdict::kInvalid;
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
                                 Duration timeout) const {
  const Instant deadline = Clock::now() + timeout;
  const std::string request = protocol::encode_control(protocol::OperatorCall{command, arguments});
  // All are asked at once: only the leader acts, and a paused one delays nothing.
  transport::EventLoop loop;
  std::list<Asker> askers;
  for (const auto& address : coordinators_) askers.emplace_back(loop, address, secret_, request);
  for (Instant now = Clock::now(); now < deadline; now = Clock::now()) {
    loop.run_once(deadline - now);
    const auto done = std::ranges::find_if(askers, &Asker::final);
    if (done != askers.end()) return body_or_throw(done->last());
  }
  std::string message = "no coordinator gave an answer";
  for (const Asker& asker : askers) message += "\n  " + asker.last().body;
  throw Unavailable(message);
}

}  // namespace farheap::cluster
