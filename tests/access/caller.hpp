// A peer that holds a real key and speaks the protocols by hand, so it can ask for anything.
#pragma once

#include <deque>
#include <optional>
#include <stdexcept>

#include "protocol/control.hpp"
#include "protocol/data_messages.hpp"
#include "transport/connection.hpp"

namespace farheap::testing {

class Caller {
 public:
  Caller(const std::string& address, const std::string& key_file)
      : connection_(transport::Connection::connect(
            loop_, transport::Endpoint::parse(address), transport::Credentials::load(key_file),
            {.on_frame = [this](std::string_view frame) { frames_.emplace_back(frame); },
             .on_close = [this](const auto&) { closed_ = true; }})) {}

  transport::Connection& connection() { return *connection_; }
  void run_for(Duration time) {
    for (const Instant end = Clock::now() + time; Clock::now() < end;)
      loop_.run_once(end - Clock::now());
  }

  /// The next frame, which lasts as long as this caller, or nothing if the peer hangs up.
  std::optional<std::string_view> receive() {
    const Instant deadline = Clock::now() + std::chrono::seconds(60);
    while (taken_ == frames_.size() && !closed_) {
      if (Clock::now() > deadline)
        throw std::runtime_error("the peer neither answered nor hung up");
      loop_.run_once(std::chrono::seconds(1));
    }
    if (taken_ == frames_.size()) return std::nullopt;
    return frames_[taken_++];
  }

  /// Asks a server, again while it is behind.
  protocol::DataReply::Body ask_server(const protocol::DataRequest::Body& request) {
    for (;; run_for(kRetryPause)) {
      connection_->send(protocol::encode(protocol::DataRequest{1, request}));
      auto reply = protocol::decode<protocol::DataReply>(receive().value()).value().body;
      if (status_of(reply) != protocol::DataStatus::kBehind) return reply;
    }
  }

  template <class Reply = protocol::HeapReply>
  Reply ask_coordinator(const protocol::ControlMessage& request) {
    connection_->send(protocol::encode_control(request));
    while (true) {
      const protocol::ControlMessage message = protocol::decode_control(receive().value()).value();
      if (const auto* reply = std::get_if<Reply>(&message)) return *reply;
    }
  }

  static protocol::DataStatus status_of(const protocol::DataReply::Body& reply) {
    const auto* refusal = std::get_if<protocol::Refusal>(&reply);
    return refusal != nullptr ? refusal->status : protocol::DataStatus::kOk;
  }

 private:
  static constexpr Duration kRetryPause = std::chrono::milliseconds(10);

  transport::EventLoop loop_;
  std::deque<std::string> frames_;
  std::size_t taken_ = 0;
  bool closed_ = false;
  std::unique_ptr<transport::Connection> connection_;
};

/// Owns a heap by hand, and so knows everything about it that is not a key.
struct HandOwner {
  HandOwner(const std::string& pool, const std::string& key_file) : control(pool, key_file) {
    // A coordinator that has only just started says to ask again.
    const protocol::OpenHeap open{.name = "by-hand", .token = 99, .label = "test"};
    protocol::HeapReply reply;
    while ((reply = control.ask_coordinator(open)).verdict == protocol::Verdict::kRetry) {
      control.run_for(std::chrono::milliseconds(50));
    }
    record = reply.record.value();
  }

  protocol::ServerId server(protocol::ShardIndex shard = 0) const {
    return record.shards.at(shard).members.front().server;
  }
  std::string address(protocol::ShardIndex shard = 0) const {
    return *record.address_of(server(shard));
  }
  protocol::Hello hello(protocol::ShardIndex shard = 0) const {
    return {.server = server(shard),
            .heap = record.heap,
            .owner_epoch = record.owner_epoch,
            .owner_token = record.owner_token};
  }

  Caller control;
  protocol::HeapRecord record;
};

}  // namespace farheap::testing
