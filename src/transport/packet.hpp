// The layout of one datagram: a header, then a fragment of a sealed message.
//
// The header needs no authentication of its own. The channel selects the key, the counter is the
// nonce, and a wrong index or count yields a ciphertext whose tag fails.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "transport/channel.hpp"
#include "transport/cipher.hpp"

namespace farheap::transport {

inline constexpr std::size_t kHeaderBytes = 16;
/// With the UDP and IPv6 headers, a full packet takes 1,488 bytes of an MTU of 1,500.
inline constexpr std::size_t kFragmentBytes = 1424;
inline constexpr std::size_t kPacketBytes = kHeaderBytes + kFragmentBytes;
inline constexpr std::uint64_t kCounterLimit = std::uint64_t{1} << 48;

/// A counter is a message's number in its direction, under two flags. The first says that the
/// sender can open rotated keys, and the second that this message's own key follows its number.
/// Both are always set, but release 0.4 sets the second only once it has seen the first.
inline constexpr std::uint64_t kCanRotate = std::uint64_t{1} << 46;
inline constexpr std::uint64_t kRotated = std::uint64_t{1} << 47;
/// At most 2^32 AES blocks, which is a sixth of what TLS 1.3 allows one key.
inline constexpr std::uint64_t kMessagesPerKey = std::uint64_t{1} << 20;

constexpr std::uint64_t message_number(std::uint64_t counter) { return counter % kCanRotate; }
constexpr std::uint64_t key_generation(std::uint64_t counter) {
  return (counter & kRotated) != 0 ? message_number(counter) / kMessagesPerKey : 0;
}

constexpr std::size_t fragment_count(std::size_t message_bytes) {
  return (message_bytes + kTagBytes + kFragmentBytes - 1) / kFragmentBytes;
}

/// The length of a message's packets, laid end to end.
constexpr std::size_t train_bytes(std::size_t message_bytes) {
  return (fragment_count(message_bytes) * kHeaderBytes) + message_bytes + kTagBytes;
}

static_assert(train_bytes(kMaxRequestBytes) == kPacketBytes);
// The limits of one UDP_SEGMENT call.
static_assert(fragment_count(kMaxReplyBytes) <= 64 && train_bytes(kMaxReplyBytes) <= 65507);

struct PacketHeader {
  /// Empty unless the packet has a shape that a sender could have made.
  static std::optional<PacketHeader> parse(std::span<const char> packet) {
    if (packet.size() <= kHeaderBytes || packet.size() > kPacketBytes) return std::nullopt;
    PacketHeader header;
    std::memcpy(&header.channel, packet.data(), 8);
    std::memcpy(&header.counter, packet.data() + 8, 6);
    header.index = static_cast<std::uint8_t>(packet[14]);
    header.count = static_cast<std::uint8_t>(packet[15]);
    if (header.index >= header.count || header.count > fragment_count(kMaxReplyBytes) ||
        (header.index + 1 < header.count && packet.size() != kPacketBytes)) {
      return std::nullopt;
    }
    return header;
  }

  void write(char* packet) const {
    std::memcpy(packet, &channel, 8);
    std::memcpy(packet + 8, &counter, 6);
    packet[14] = static_cast<char>(index);
    packet[15] = static_cast<char>(count);
  }

  bool operator==(const PacketHeader&) const = default;

  ChannelId channel = 0;
  std::uint64_t counter = 0;
  std::uint8_t index = 0;
  std::uint8_t count = 1;
};

}  // namespace farheap::transport
