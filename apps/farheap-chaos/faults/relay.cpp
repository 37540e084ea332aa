#include "faults/relay.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/system_error.hpp"

namespace farheap::chaos {
namespace {

constexpr int kPollMs = 10;

sockaddr_in loopback(std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

// Accepted sockets inherit TCP_NODELAY from their listener.
FileDescriptor open_socket() {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return socket;
}

}  // namespace

Relay::Relay(Held held)
    : held_(std::move(held)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::uint16_t Relay::add_route(std::uint16_t port, std::string destination, Identify identify) {
  FileDescriptor listener = open_socket();
  sockaddr_in address = loopback(0);
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  if (::bind(listener.get(), generic, length) != 0 || ::listen(listener.get(), SOMAXCONN) != 0 ||
      ::getsockname(listener.get(), generic, &length) != 0) {
    throw_errno("the relay cannot listen");
  }
  const std::scoped_lock lock(mutex_);
  routes_.push_back({std::move(listener), port, std::move(destination), std::move(identify)});
  return ntohs(address.sin_port);
}

void Relay::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    wait_for_input();
    const std::scoped_lock lock(mutex_);
    for (const Route& route : routes_) accept(route);
    for (Link& link : links_) {
      if (!serve(link)) link.route = nullptr;
    }
    std::erase_if(links_, [](const Link& link) { return link.route == nullptr; });
  }
}

// What is held, or could not be sent, is tried again at the timeout.
void Relay::wait_for_input() {
  std::vector<pollfd> sockets;
  {
    const std::scoped_lock lock(mutex_);
    for (const Route& route : routes_) sockets.push_back({route.listener.get(), POLLIN, 0});
  }
  for (const Link& link : links_) {
    for (const End* end : {&link.source, &link.destination}) {
      if (end->waiting.empty() && !end->closed) sockets.push_back({end->socket.get(), POLLIN, 0});
    }
  }
  ::poll(sockets.data(), sockets.size(), kPollMs);
}

void Relay::accept(const Route& route) {
  FileDescriptor source(
      ::accept4(route.listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!source) return;
  FileDescriptor destination = open_socket();
  const sockaddr_in address = loopback(route.port);
  if (::connect(destination.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) !=
          0 &&
      errno != EINPROGRESS) {
    return;
  }
  links_.push_back({&route, {std::move(source)}, {std::move(destination), route.destination}});
}

bool Relay::serve(Link& link) const {
  for (End* end : {&link.source, &link.destination}) {
    if (!end->waiting.empty() || end->closed) continue;
    std::array<char, 16384> buffer;
    const ssize_t count = ::recv(end->socket.get(), buffer.data(), buffer.size(), 0);
    if (count > 0) end->waiting.assign(buffer.data(), static_cast<std::size_t>(count));
    end->closed = count == 0 || (count < 0 && errno != EAGAIN);
  }
  if (link.source.name.empty() && !link.source.waiting.empty()) {
    link.source.name = link.route->identify(link.source.waiting);
  }
  return pass_on(link.source, link.destination) && pass_on(link.destination, link.source);
}

bool Relay::pass_on(End& from, const End& to) const {
  if ((from.waiting.empty() && !from.closed) || held_(from.name, to.name)) return true;
  if (from.closed) return false;
  const ssize_t count =
      ::send(to.socket.get(), from.waiting.data(), from.waiting.size(), MSG_NOSIGNAL);
  if (count < 0) return errno == EAGAIN;
  from.waiting.erase(0, static_cast<std::size_t>(count));
  return true;
}

}  // namespace farheap::chaos
