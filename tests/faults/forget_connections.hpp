// What a firewall that forgets a connection, or a host that vanishes, looks like from here.
#pragma once

#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <filesystem>
#include <set>
#include <string>

#include "transport/endpoint.hpp"

namespace farheap::faults {

/// Silently drops all that arrives on this process's present TCP connections to these addresses.
/// Returns how many there were.
inline int forget_connections(const std::set<std::string>& addresses) {
  int forgotten = 0;
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int fd = std::stoi(file.path().filename());
    int protocol = 0;
    socklen_t length = sizeof protocol;
    getsockopt(fd, SOL_SOCKET, SO_PROTOCOL, &protocol, &length);
    sockaddr_in6 storage{};
    auto* const peer = reinterpret_cast<sockaddr*>(&storage);
    length = sizeof storage;
    if (protocol != IPPROTO_TCP || getpeername(fd, peer, &length) != 0 ||
        !addresses.contains(transport::Endpoint(peer, length).to_string())) {
      continue;
    }
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop};
    if (setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0) ++forgotten;
  }
  return forgotten;
}

}  // namespace farheap::faults
