// A server's links to the coordinators, on a thread of their own: however busy the workers are,
// heartbeats leave on time.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <list>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "protocol/control.hpp"
#include "server/disk/sync_gate.hpp"
#include "server/net/peer_dials.hpp"
#include "server/replica/reporter.hpp"
#include "server/replica/stop_request.hpp"
#include "transport/connection.hpp"
#include "transport/keyring.hpp"

namespace farheap::server {

class ControlLink {
 public:
  /// Called on the link's thread.
  using OnMessage = std::function<void(protocol::ControlMessage)>;

  ControlLink(Holdings& holdings, const std::vector<transport::Address>& coordinators,
              transport::Keyring& keyring, protocol::Join join, bool forwarded,
              OnMessage on_message);
  ~ControlLink();
  ControlLink(const ControlLink&) = delete;
  ControlLink& operator=(const ControlLink&) = delete;

  void start();

  // From any thread.
  void tell(const protocol::ControlMessage& message);
  void report_soon();
  /// Sends what has waited for the disk.
  void release_synced();
  /// Returns once the server's shards are safe without it, however long that takes. Call it once.
  /// Throws `Error` if another process has taken this one's place, which also raises SIGTERM.
  void hand_over();
  std::size_t linked_count() const { return linked_count_; }
  /// Counts the times that its thread has woken to go on with a long task.
  std::int64_t slices() const { return slices_; }

 private:
  struct Link {
    Link(ControlLink& owner, const transport::Address& address);

    transport::Address coordinator;
    transport::Timer redial;
    std::unique_ptr<transport::Connection> connection;
    SyncGate gate;
    std::uint64_t term = 0;  // Of the last roll that came on it.
    /// Counted in heartbeats, so that this process's own pauses blame nobody.
    unsigned silent_beats = 0;
    bool has_hung = false;
    bool pinged = false;
    bool joined = false;
    bool complained = false;
    std::optional<std::string> key_news;  // The last sent, once the coordinator has sent its own.
    std::string refusal;  // Why the coordinator turns this server away, for as long as it does.
  };

  void dial(Link& link);
  void join(Link& link);
  void lose(Link& link, const std::string& why);
  void receive(Link& link, protocol::ControlMessage message);
  void refused(Link& link, const protocol::RefuseServer& refusal);
  void hear_key_news(Link& link, std::string_view text);
  void tell_key_news(Link& link);
  void check_life(Link& link);
  void ping(Link& link);
  protocol::Heartbeat with_peers(protocol::Heartbeat beat) const;
  std::string encode_heartbeat(Reporter::SplitHeartbeat beat) const;
  void beat();
  void beat_early();
  void beat_on_time();
  void follow_stop_request();
  void broadcast(const std::string& frame);
  void send(Link& link, std::string frame);

  transport::Keyring& keyring_;
  const protocol::Join join_;
  const OnMessage on_message_;
  const Holdings& holdings_;
  Archive* const archive_;
  Reporter reporter_;
  protocol::RollKeeper rolls_;
  Instant beats_early_from_;
  bool ever_joined_ = false;
  std::string replaced_;  // Why this process must end, once it must.
  std::optional<StopRequest> stop_;
  Instant stop_logged_at_;
  std::promise<void> may_leave_;
  transport::EventLoop loop_;
  std::list<Link> links_;
  PeerDials peers_{loop_, keyring_, join_.server};
  transport::Timer heartbeat_;
  transport::Timer early_heartbeat_;
  std::atomic<bool> early_wanted_{false};
  std::atomic<bool> awaits_disk_{false};
  std::atomic<std::size_t> linked_count_{0};
  std::atomic<std::int64_t> slices_{0};
  std::thread thread_;
};

}  // namespace farheap::server
