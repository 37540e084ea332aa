#include "transport/socket.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/system_error.hpp"

namespace farheap::transport {

FileDescriptor open_socket(const Endpoint& address, int type) {
  return FileDescriptor::close_on_fork(
      [&] { return socket(address.family(), type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
}

void set_option(const FileDescriptor& socket, int level, int option, int value) {
  setsockopt(socket.get(), level, option, &value, sizeof value);
}

bool limit_probe_interval(const FileDescriptor& socket, std::chrono::milliseconds most) {
  constexpr int kTcpRtoMaxMs = 44;  // Older headers lack it.
  const int value = static_cast<int>(most.count());
  return setsockopt(socket.get(), IPPROTO_TCP, kTcpRtoMaxMs, &value, sizeof value) == 0;
}

Endpoint bind_socket(const FileDescriptor& socket, const Endpoint& address) {
  sockaddr_in6 storage{};
  auto* bound = reinterpret_cast<sockaddr*>(&storage);
  socklen_t length = sizeof storage;
  if (bind(socket.get(), address.address(), address.address_length()) != 0 ||
      getsockname(socket.get(), bound, &length) != 0) {
    const int error = errno;
    throw_errno<InvalidArgument>("cannot listen on " + address.to_string(), error);
  }
  return {bound, length};
}

std::size_t grow_buffers(const FileDescriptor& socket, int bytes) {
  // The kernel silently caps these at net.core.rmem_max and wmem_max.
  set_option(socket, SOL_SOCKET, SO_RCVBUF, bytes);
  set_option(socket, SOL_SOCKET, SO_SNDBUF, bytes);
  int granted = 0;
  socklen_t length = sizeof granted;
  getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &granted, &length);
  return static_cast<std::size_t>(granted);
}

}  // namespace farheap::transport
