#include "harness/wire_packets.hpp"

#include <sys/socket.h>
#include <array>
#include <atomic>
#include <ctime>

namespace farheap::bench {
namespace {

struct alignas(64) PacketCounter {
  std::atomic<std::uint64_t> packets{0};
};

// Threads take these in turn, so that counting moves no cache line between cores.
constinit std::array<PacketCounter, 256> packet_counters;
constinit std::atomic<std::size_t> counting_threads{0};

ssize_t count_message(ssize_t bytes) {
  thread_local PacketCounter& own = packet_counters[counting_threads++ % packet_counters.size()];
  if (bytes > 0) {
    own.packets.fetch_add((bytes + kWirePayloadBytes - 1) / kWirePayloadBytes,
                          std::memory_order_relaxed);
  }
  return bytes;
}

ssize_t count_unless_peeked(ssize_t bytes, int flags) {
  return (flags & MSG_PEEK) != 0 ? bytes : count_message(bytes);
}

int count_messages(const mmsghdr* messages, int count) {
  for (int i = 0; i < count; ++i) count_message(messages[i].msg_len);
  return count;
}

}  // namespace

std::uint64_t wire_packets() {
  std::uint64_t total = 0;
  for (const PacketCounter& counter : packet_counters) total += counter.packets;
  return total;
}

// NOLINTBEGIN(readability-identifier-naming, misc-use-internal-linkage): the linker's names.
extern "C" {

decltype(::send) __real_send;
decltype(::sendmsg) __real_sendmsg;
decltype(::sendmmsg) __real_sendmmsg;
decltype(::recv) __real_recv;
decltype(::recvmsg) __real_recvmsg;
decltype(::recvmmsg) __real_recvmmsg;

ssize_t __wrap_send(int socket, const void* bytes, std::size_t size, int flags) {
  return count_message(__real_send(socket, bytes, size, flags));
}
ssize_t __wrap_sendmsg(int socket, const msghdr* message, int flags) {
  return count_message(__real_sendmsg(socket, message, flags));
}
int __wrap_sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags) {
  return count_messages(messages, __real_sendmmsg(socket, messages, count, flags));
}
ssize_t __wrap_recv(int socket, void* bytes, std::size_t size, int flags) {
  return count_unless_peeked(__real_recv(socket, bytes, size, flags), flags);
}
ssize_t __wrap_recvmsg(int socket, msghdr* message, int flags) {
  return count_unless_peeked(__real_recvmsg(socket, message, flags), flags);
}
int __wrap_recvmmsg(int socket, mmsghdr* messages, unsigned count, int flags, timespec* timeout) {
  return count_messages(messages, __real_recvmmsg(socket, messages, count, flags, timeout));
}

}  // extern "C"
// NOLINTEND(readability-identifier-naming, misc-use-internal-linkage)

}  // namespace farheap::bench
