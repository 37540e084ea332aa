// An IPv4 or IPv6 address with a port, as a plain value.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace farheap::transport {

/// Throws `InvalidArgument`.
[[noreturn]] void refuse_address(std::string_view text, std::string_view why);

struct HostAndPort {
  static HostAndPort parse(std::string_view text);

  std::string host;
  std::uint16_t port = 0;
};

class Endpoint {
 public:
  Endpoint() = default;
  Endpoint(const sockaddr* address, socklen_t length);

  /// Takes "10.0.0.1:7400", "[::1]:7400" or "host:7400". A host name is resolved now, which may
  /// block. Throws InvalidArgument.
  static Endpoint parse(std::string_view text);
  /// The same for a host alone. The port is zero.
  static Endpoint of_host(const std::string& host);
  /// Empty if the host is a name. It never blocks.
  static std::optional<Endpoint> of_numeric(const HostAndPort& parts);
  /// 127.0.0.1. Listening on port 0 picks a free port.
  static Endpoint loopback(std::uint16_t port = 0);

  std::uint16_t port() const;
  Endpoint with_port(std::uint16_t port) const;
  /// Whether this is 0.0.0.0 or [::], which can be listened on but not given to a peer.
  bool is_wildcard() const;
  std::string host() const;
  /// Numeric, in the form that parse() takes.
  std::string to_string() const;

  int family() const { return storage_.sin6_family; }
  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t address_length() const {
    return family() == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
  }

  bool operator==(const Endpoint& other) const;

 private:
  sockaddr_in6 storage_{};  // Also large enough for a sockaddr_in.
};

}  // namespace farheap::transport
