// A datagram channel's identity, keys and limits. docs/internals/datagram-format.md gives the
// packet layout.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace farheap::transport {

class Connection;

/// Chosen by the server with random_id().
using ChannelId = std::uint64_t;

/// A request is always one packet, so that a server keeps no state for unauthenticated bytes.
inline constexpr std::size_t kMaxRequestBytes = 1408;
inline constexpr std::size_t kMaxReplyBytes = std::size_t{60} * 1024;

/// Use one set of keys for exactly one DatagramClient and one add_channel(). A second use would
/// repeat nonces.
struct ChannelKeys {
  using Key = std::array<unsigned char, 16>;

  /// Both ends of an open connection derive the same keys for the same id.
  static ChannelKeys derive(const Connection& connection, ChannelId id);

  ChannelId id = 0;
  Key request_key{};
  Key reply_key{};
};

}  // namespace farheap::transport
