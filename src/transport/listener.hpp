// Accepts connections, and hands over only those that prove a key. It belongs to its loop's thread.
//
// Unproven peers are bounded in number, bytes and time. Several listeners on different loops may
// share a port, and the kernel then spreads connections among them.
#pragma once

#include <functional>
#include <memory>

#include "transport/connection.hpp"
#include "transport/fault_injector.hpp"
#include "transport/keyring.hpp"

namespace farheap::transport {

struct ListenerOptions {
  StreamOptions stream;
  /// Beyond this many unfinished handshakes, the oldest one is dropped.
  std::size_t max_handshakes = 1024;
  /// Lets other listeners with this option bind the same port.
  bool share_port = false;
  FaultInjector* faults = &FaultInjector::for_process();
  /// Sets memory aside for one handshake, until the result is dropped. Null counts as having too
  /// many handshakes.
  std::function<std::shared_ptr<void>()> reserve_handshake;
  /// Hears of each peer that was turned away, for logs and metrics.
  std::function<void(const CloseReason&)> on_refused;
  /// A connection's handler of that name, for the time of its handshake.
  std::function<void()> between_steps;
  /// Says which keys work, in place of the one secret. It must outlive every connection.
  Keyring* keyring = nullptr;
};

class Listener {
 public:
  /// Takes an open connection. Set its handlers before returning, or frames will be missed.
  using OnAccept = std::function<void(std::unique_ptr<Connection>)>;

  /// Throws InvalidArgument if the address cannot be bound, or the key is not the pool secret.
  Listener(EventLoop& loop, const Endpoint& address, const Credentials& pool_secret,
           OnAccept on_accept, ListenerOptions options = {});
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  /// The bound address, with the real port.
  const Endpoint& endpoint() const;

 private:
  class Acceptor;
  std::unique_ptr<Acceptor> acceptor_;
};

}  // namespace farheap::transport
