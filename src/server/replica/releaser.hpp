// Erases the copies that the leader has released, each only once the shard's members have shown
// that they outlived the order. protocol/released_copy.hpp says why.
#pragma once

#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "server/replica/holdings.hpp"
#include "server/replica/outputs.hpp"

namespace farheap::server {

class Releaser {
 public:
  Releaser(Holdings& holdings, Lane& lane, Outputs& outputs)
      : holdings_(holdings), lane_(lane), outputs_(outputs) {}

  /// For a record that has just been adopted.
  void follow(const std::shared_ptr<HeapCopy>& heap, const protocol::HeapRecord& record);
  /// Both return whether the connection is one of its own.
  bool on_frame(ConnectionId connection, std::string_view frame);
  bool on_close(ConnectionId connection);

  void tick(Instant now);
  bool wants_ticks() const { return !links_.empty() || !releases_.empty(); }

 private:
  struct Link {
    ConnectionId connection = 0;
    std::uint64_t asked = 0;  // The numbers of pings.
    std::uint64_t answered = 0;
  };

  struct Release {
    std::shared_ptr<HeapCopy> heap;
    protocol::ShardIndex shard = 0;
    std::vector<protocol::ServerId> members;
    std::uint64_t ping = 0;
    Instant stale_at;
  };

  using Links = std::map<protocol::ServerId, Link>;

  void ping(protocol::ServerId server, const std::string& address);
  Links::iterator find_link(ConnectionId connection);
  void erase_confirmed();

  Holdings& holdings_;
  Lane& lane_;
  Outputs& outputs_;
  Links links_;
  std::vector<Release> releases_;
  std::uint64_t last_ping_ = 0;
  Instant now_;
  Instant hang_up_at_;
};

}  // namespace farheap::server
