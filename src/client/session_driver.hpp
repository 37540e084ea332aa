// Runs a `SessionCore` on an event loop, over real connections.
//
// It belongs to the loop's thread, except where noted. It keeps itself alive until the core has
// ended, and by then holds nothing of the loop's, so its last owner may be any thread.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "client/heap_session.hpp"
#include "client/program_key.hpp"
#include "client/session_core.hpp"
#include "client/site.hpp"
#include "transport/connection.hpp"

namespace farheap::client {

class SessionDriver final : public SessionIo, public std::enable_shared_from_this<SessionDriver> {
 public:
  SessionDriver(transport::EventLoop& loop, ProgramKey key, Presence presence,
                std::function<void(const ReadRoutes&)> on_routes);

  void start(CoreOptions options, Done opened);

  /// For any thread. Runs `request` on the loop, in the order of these calls.
  template <class Request>
  void post(Request request) {
    loop_.post([self = shared_from_this(), request = std::move(request)]() mutable {
      request(self->wake());
    });
  }
  /// The same for a request that the core acts on at once, so that `advance` can wait.
  template <class Request>
  void post_direct(Request request) {
    loop_.post([self = shared_from_this(), request = std::move(request)]() mutable {
      request(self->wake_without_hurry());
    });
  }
  /// For any thread, as are the core's thread-safe parts.
  SessionCore& core() { return *core_; }
  bool ended() const { return ended_.load(); }
  SessionStats stats() const;

  void dial(LinkId link, const std::string& address) override;
  void dial_lifeline(LinkId link, const std::string& address) override;
  void send(LinkId link, std::span<const transport::SharedBytes> parts) override;
  std::uint64_t received_bytes(LinkId link) const override;
  Upload upload(LinkId link) const override;
  void hang_up(LinkId link) override;
  void publish(const RouteTable& table) override;
  void release() override;

 private:
  struct Link {
    std::unique_ptr<transport::Connection> connection;
    std::vector<ReadChannel> channels;  // Derived when first published.
  };

  /// Gives the core the time, and arranges one `advance` after this turn's events.
  SessionCore& wake();
  /// The same, but one `advance` may serve many such events. It costs as much as a read does.
  SessionCore& wake_without_hurry();
  void advance();
  void connect(LinkId link, const std::string& address, const transport::StreamOptions& options);

  transport::EventLoop& loop_;
  ProgramKey key_;
  Presence presence_;
  std::function<void(const ReadRoutes&)> on_routes_;

  std::shared_ptr<SessionDriver> self_;
  std::unique_ptr<SessionCore> core_;
  std::map<LinkId, Link> links_;
  std::unique_ptr<transport::Timer> timer_;
  Instant timer_due_ = Instant::max();
  bool advance_posted_ = false;
  int frames_since_advance_ = 0;

  std::atomic<bool> ended_{false};
  std::atomic<std::uint64_t> bytes_sent_{0};
  std::atomic<std::uint64_t> bytes_received_{0};
  std::atomic<std::uint64_t> sends_{0};
};

}  // namespace farheap::client
