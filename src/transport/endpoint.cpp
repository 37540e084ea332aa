#include "transport/endpoint.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <memory>

#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"

namespace farheap::transport {
namespace {

// Returns the error, or zero.
int look_up_host(const std::string& host, int flags, Endpoint& result) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const Uncancellable uncancellable;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found)) return error;
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  // IPv4 first, so that "localhost" finds a server with the default address.
  const addrinfo* chosen = found;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = found;
  result = {chosen->ai_addr, chosen->ai_addrlen};
  return 0;
}

sockaddr_in as_ipv4(const sockaddr_in6& storage) {
  sockaddr_in address{};
  std::memcpy(&address, &storage, sizeof address);
  return address;
}

}  // namespace

Endpoint::Endpoint(const sockaddr* address, socklen_t length) {
  std::memcpy(&storage_, address, std::min<std::size_t>(length, sizeof storage_));
}

void refuse_address(std::string_view text, std::string_view why) {
  throw InvalidArgument(fmt::format("\"{}\" is not a usable address: {}", text, why));
}

HostAndPort HostAndPort::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || colon == 0 || text.find('/') != std::string_view::npos) {
    refuse_address(text, "write it as HOST:PORT, like 127.0.0.1:7400");
  }
  std::uint16_t port = 0;
  const char* end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data() + colon + 1, end, port);
  if (error != std::errc() || rest != end)
    refuse_address(text, "the port must be a number up to 65535");

  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    refuse_address(text, "put an IPv6 address in brackets, like [::1]:7400");
  }
  return {std::string(host), port};
}

Endpoint Endpoint::of_host(const std::string& host) {
  Endpoint found;
  if (const int error = look_up_host(host, 0, found)) throw InvalidArgument(gai_strerror(error));
  return found;
}

std::optional<Endpoint> Endpoint::of_numeric(const HostAndPort& parts) {
  Endpoint found;
  if (look_up_host(parts.host, AI_NUMERICHOST, found) != 0) return std::nullopt;
  return found.with_port(parts.port);
}

Endpoint Endpoint::parse(std::string_view text) {
  const HostAndPort parts = HostAndPort::parse(text);
  try {
    return of_host(parts.host).with_port(parts.port);
  } catch (const InvalidArgument& error) {
    refuse_address(text, error.what());
  }
}

Endpoint Endpoint::loopback(std::uint16_t port) {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return {reinterpret_cast<const sockaddr*>(&address), sizeof address};
}

// Both families keep the port at the same offset.
std::uint16_t Endpoint::port() const { return ntohs(storage_.sin6_port); }

Endpoint Endpoint::with_port(std::uint16_t port) const {
  Endpoint changed = *this;
  changed.storage_.sin6_port = htons(port);
  return changed;
}

bool Endpoint::is_wildcard() const {
  return family() == AF_INET6 ? IN6_IS_ADDR_UNSPECIFIED(&storage_.sin6_addr)
                              : as_ipv4(storage_).sin_addr.s_addr == INADDR_ANY;
}

std::string Endpoint::host() const {
  std::array<char, NI_MAXHOST> text{};
  const Uncancellable uncancellable;
  getnameinfo(address(), address_length(), text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

std::string Endpoint::to_string() const {
  return family() == AF_INET6 ? fmt::format("[{}]:{}", host(), port())
                              : fmt::format("{}:{}", host(), port());
}

bool Endpoint::operator==(const Endpoint& other) const {
  return std::memcmp(address(), other.address(), address_length()) == 0;
}

}  // namespace farheap::transport
