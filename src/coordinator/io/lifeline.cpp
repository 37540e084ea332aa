#include "coordinator/io/lifeline.hpp"

#include <utility>

#include "protocol/owner_lifeline.hpp"

namespace farheap::coordinator {
namespace {

/// A dying process may close its connections a moment before its port, which then resets them.
constexpr int kTriesAfterAClose = 8;
constexpr Duration kLifelineRedialPause = std::chrono::seconds(1);

}  // namespace

Lifeline::Lifeline(transport::EventLoop& loop, protocol::ServerId server, std::uint64_t run,
                   const transport::Endpoint& address,
                   std::function<transport::Credentials()> secret, std::function<bool()> is_wanted,
                   std::function<void()> on_ended, std::function<void(bool)> on_dialled)
    : loop_(loop),
      server_(server),
      run_(run),
      address_(address),
      secret_(std::move(secret)),
      is_wanted_(std::move(is_wanted)),
      on_ended_(std::move(on_ended)),
      on_dialled_(std::move(on_dialled)),
      redial_(loop, [this] { dial(); }) {
  dial();
}

void Lifeline::dial() {
  connection_ = transport::Connection::connect(
      loop_, address_, secret_(),
      {.on_open =
           [this] {
             open_ = true;
             connection_->send(
                 protocol::encode(protocol::DataRequest{0, protocol::Hello{.server = server_}}));
           },
       .on_frame = [this](std::string_view frame) { greeted(frame); },
       .on_close = [this](const transport::CloseReason& reason) { closed(reason); }},
      {.segment_bytes = protocol::kLifelineSegmentBytes});
}

void Lifeline::greeted(std::string_view frame) {
  const auto reply = protocol::decode<protocol::DataReply>(frame);
  const auto* welcome = reply ? std::get_if<protocol::Welcome>(&reply->body) : nullptr;
  // Another server has the address, or another process with a copy of this one's disk.
  if (welcome == nullptr || welcome->run_for_node() != run_) return closed({});
  welcomed_ = true;
  on_dialled_(true);
  const std::uint32_t segment_bytes = connection_->segment_bytes();
  direct_ = !welcome->channels.empty() && segment_bytes > 0 &&
            segment_bytes <= protocol::kLifelineSegmentBytes &&
            welcome->channels.front().id == segment_bytes &&
            welcome->channels.front().port == connection_->local_port();
}

void Lifeline::closed(const transport::CloseReason& reason) {
  if (!std::exchange(welcomed_, false)) on_dialled_(false);
  if (std::exchange(open_, false)) {
    tries_left_ = std::exchange(direct_, false) && reason.orderly ? kTriesAfterAClose : 0;
  }
  if (tries_left_ > 0 && reason.kind == transport::CloseReason::Kind::kUnreachable) {
    finished_ = true;
    on_ended_();
  } else if (tries_left_ > 1) {
    --tries_left_;
    redial_.start_after(Duration::zero());
  } else {
    tries_left_ = 0;
    finished_ = !is_wanted_();
    if (!finished_) redial_.start_after(kLifelineRedialPause);
  }
}

}  // namespace farheap::coordinator
