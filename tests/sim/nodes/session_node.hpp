// A client process in the simulation, up to and including the production session.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/session_core.hpp"
#include "sim/world/network.hpp"

namespace farheap::sim {

/// How a call has gone so far.
enum class Outcome : std::uint8_t {
  kPending,
  kOk,
  kPoolFull,
  kUnavailable,
  kDataLost,
  kFenced,
  kInUse,
  kNotFound,
  kClosed,
  kUnknown,
  kOther,
};

Outcome outcome_of(const std::exception_ptr& error);

struct OpenOptions {
  std::string heap = "heap";
  bool take_over = false;
  Duration timeout = 30s;
  std::optional<Duration> replace_silent_owner_after;
  /// Whether it runs where the owners before it did, and so can see which of them have ended.
  bool is_beside_last_owner = true;
  /// It reads the current version that is published under that name.
  bool only_reads = false;

  // The simulation sets the rest.
  bool create = true;
  bool servers_take_lifelines = true;
  std::function<bool(std::uint64_t token)> has_ended;
  std::function<void(const protocol::HeapRecord&)> on_open;
};

class SessionNode : public Process, private client::SessionIo {
 public:
  SessionNode(Network& network, std::string address, std::vector<std::string> coordinators,
              const OpenOptions& options);

  Outcome opened() const { return opened_; }
  bool only_reads() const { return only_reads_; }
  bool may_create() const { return create_ && opened_ == Outcome::kPending; }
  std::uint64_t version() const { return core_->version(); }
  std::uint64_t token() const { return token_; }
  bool is_open() const { return core_->is_open(); }
  bool ended() const { return core_->ended(); }
  const protocol::HeapRecord& record() const { return core_->record(); }
  /// Whether no timer but its heartbeat's has woken the session through the last five heartbeats.
  bool asleep() const { return quiet_heartbeats_ >= 5 && awaits_heartbeat(); }
  /// Answers to heartbeats are left out.
  std::uint64_t frames_received() const { return frames_received_; }

  void on_frame(Socket socket, std::string_view frame) override;
  void on_close(Socket socket) override;

 protected:
  /// Each use is followed by an `advance`.
  client::SessionCore& core();
  const client::RouteTable& routes() const { return routes_; }

 private:
  void dial(client::LinkId link, const std::string& address) override;
  void dial_lifeline(client::LinkId link, const std::string& address) override;
  void send(client::LinkId link, std::span<const transport::SharedBytes> parts) override;
  std::uint64_t received_bytes(client::LinkId /*link*/) const override { return 0; }
  void hang_up(client::LinkId link) override;
  void publish(const client::RouteTable& routes) override { routes_ = routes; }
  void release() override;

  bool awaits_heartbeat() const { return wake_at_ == heartbeat_answered_at_ + 1s; }
  void advance_soon();
  void advance();
  template <class Message>
  std::optional<Message> control_message(Socket socket, std::string_view frame) const;

  std::vector<std::string> coordinators_;
  const std::uint64_t token_ = world().id();
  std::unique_ptr<client::SessionCore> core_;
  Outcome opened_ = Outcome::kPending;
  client::RouteTable routes_;
  std::map<client::LinkId, Socket> sockets_;
  std::map<Socket, client::LinkId> links_;
  std::uint64_t frames_received_ = 0;
  const bool servers_take_lifelines_;
  const bool only_reads_;
  const bool create_;
  client::LinkId last_lifeline_ = 0;
  Socket control_socket_ = 0;
  std::uint64_t heartbeat_ = 0;  // The last one's request.
  Instant heartbeat_answered_at_;
  int quiet_heartbeats_ = 0;
  bool advance_due_ = false;
  Instant wake_at_ = Instant::max();
};

}  // namespace farheap::sim
