#include "transport/socket.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <string_view>

#include "base/system_error.hpp"

namespace farheap::transport {
namespace {

bool try_bind(const FileDescriptor& socket, const Endpoint& address) {
  return bind(socket.get(), address.address(), address.address_length()) == 0;
}

[[noreturn]] void throw_cannot_listen(const Endpoint& address) {
  const int error = errno;
  throw_errno<InvalidArgument>("cannot listen on " + address.to_string(), error);
}

}  // namespace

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

void prefer_bbr(const FileDescriptor& socket) {
  // For a privileged process, each try would have the kernel run modprobe.
  static std::atomic<bool> is_missing{false};
  if (is_missing) return;
  std::array<char, 32> name{};
  socklen_t length = name.size() - 1;
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &length) != 0) return;
  if (const std::string_view used = name.data(); used != "cubic" && used != "reno") return;
  constexpr std::string_view kBbr = "bbr";
  if (setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kBbr.data(), kBbr.size()) != 0 &&
      errno == ENOENT) {
    is_missing = true;
  }
}

Endpoint bind_socket(const FileDescriptor& socket, const Endpoint& address) {
  if (!try_bind(socket, address)) throw_cannot_listen(address);
  return endpoint_of(socket);
}

Endpoint endpoint_of(const FileDescriptor& socket) {
  sockaddr_in6 storage{};
  auto* bound = reinterpret_cast<sockaddr*>(&storage);
  socklen_t length = sizeof storage;
  if (getsockname(socket.get(), bound, &length) != 0)
    throw_errno<InvalidArgument>("cannot find a socket's address");
  return {bound, length};
}

FileDescriptor listen_at(const Endpoint& address, Listening how) {
  FileDescriptor socket = open_socket(address, SOCK_STREAM);
  if (!socket) throw_errno<InvalidArgument>("cannot make a socket to listen on");
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, SOL_SOCKET, SO_REUSEPORT, how.shares_port ? 1 : 0);
  if (try_bind(socket, address) && listen(socket.get(), SOMAXCONN) == 0) return socket;
  if (errno == EADDRINUSE && how.may_be_in_use) return {};
  throw_cannot_listen(address);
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
