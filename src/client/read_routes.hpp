// Where a heap's datagram reads may go, as of one moment.
//
// The session publishes new routes before it reports any write as saved without a server that the
// old routes named. A read that starts after that must use the new ones.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/object.hpp"
#include "transport/channel.hpp"
#include "transport/endpoint.hpp"

namespace farheap::client {

struct ReadChannel {
  transport::Endpoint endpoint;
  /// A channel appears in successive routes for as long as its connection lasts, and never again
  /// once it has been left out. Keep one DatagramClient for each `keys.id`, or nonces would repeat.
  transport::ChannelKeys keys;
};

struct ReadServer {
  protocol::ServerId id = 0;
  std::vector<ReadChannel> channels;  // One for each worker, the preferred first. Never empty.
};

/// The complete copies of one shard. With none, read it through `HeapSession::read`.
struct ShardRoute {
  std::uint32_t count = 0;
  std::array<std::uint32_t, 2> servers{};  // Indices into `ReadRoutes::servers`, preferred first.
  bool lost = false;
  /// It is lost, or has just been found again, and is not lost for good.
  bool may_return = false;
  /// Whether it has two members or more, and all have greeted the owner.
  bool can_save = false;
  bool second_may_be_on_flash = false;

  bool operator==(const ShardRoute&) const = default;
};

/// Whether reads may go to the second copy while the preferred one is sound. Whatever spreads reads
/// asks this, so a copy that is dearer to read, such as one on flash, is ruled out here.
inline bool may_ask_either(const ShardRoute& route) {
  return route.count == 2 && !route.second_may_be_on_flash;
}

struct ReadRoutes {
  protocol::HeapId heap = 0;
  std::vector<ReadServer> servers;
  std::vector<ShardRoute> shards;
  /// For each shard, the servers of its complete copies, whether or not they can be read yet.
  std::vector<std::vector<protocol::ServerId>> holders;
};

}  // namespace farheap::client
