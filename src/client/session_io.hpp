// What a session asks of the world. Real sockets and the simulator both provide it.
//
// No call here may call back into the session: results arrive later, as events.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "client/read_routes.hpp"
#include "protocol/data_messages.hpp"
#include "transport/shared_bytes.hpp"

namespace farheap::client {

/// One connection. Never zero, and never reused within a session.
using LinkId = std::uint64_t;

/// Why a link ended.
struct LinkEnd {
  enum class Kind : std::uint8_t { kBroken, kWrongKey, kIncompatible, kNoDescriptor };
  Kind kind = Kind::kBroken;
  std::string message;

  /// The peer has another key, or another protocol.
  bool refused() const { return kind == Kind::kWrongKey || kind == Kind::kIncompatible; }
};

/// `ReadRoutes` before the channels have their keys.
struct RouteTable {
  struct Server {
    protocol::ServerId id = 0;
    LinkId link = 0;
    std::vector<protocol::ChannelOffer> channels;
  };

  protocol::HeapId heap = 0;
  std::vector<Server> servers;
  std::vector<ShardRoute> shards;
};

/// How far the peer's host has taken what was sent on a link.
struct Upload {
  std::uint64_t taken_bytes = 0;  // Only its rise matters.
  std::size_t left_bytes = 0;
};

class SessionIo {
 public:
  virtual ~SessionIo() = default;

  /// Frames may be sent at once.
  virtual void dial(LinkId link, const std::string& address) = 0;
  /// The same with the segment size of protocol/owner_lifeline.hpp.
  virtual void dial_lifeline(LinkId link, const std::string& address) { dial(link, address); }
  /// Sends the concatenation of `parts` as one frame.
  virtual void send(LinkId link, std::span<const transport::SharedBytes> parts) = 0;
  /// Any count that rises as bytes arrive, within a frame too.
  virtual std::uint64_t received_bytes(LinkId link) const = 0;
  virtual Upload upload(LinkId /*link*/) const { return {}; }
  /// No event follows for this link.
  virtual void hang_up(LinkId link) = 0;
  virtual void publish(const RouteTable& routes) = 0;
  /// The last call. Every link has been hung up.
  virtual void release() = 0;
};

}  // namespace farheap::client
