// Counts the packets that a wire with MTU 1500 would carry for this process.
//
// Loopback carries a train of datagrams, or 64 KiB of a stream, as one packet, so the kernel's
// counts are too low. Instead the linker routes the socket calls through here (`--wrap`), and each
// message counts by its length. That works alike for every store, and every version of the library.
#pragma once

#include <cstdint>

namespace farheap::bench {

/// An MTU of 1500 less the headers of IPv6 and TCP. It is also farheap's full datagram.
inline constexpr std::uint64_t kWirePayloadBytes = 1440;

/// Sent and received so far. TCP's bare acknowledgements are left out.
std::uint64_t wire_packets();

}  // namespace farheap::bench
