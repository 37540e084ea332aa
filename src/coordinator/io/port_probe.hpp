// Learns whether anything listens at an address, by starting a connection and sending nothing.
#pragma once

#include <functional>
#include <optional>

#include "base/file_descriptor.hpp"
#include "transport/endpoint.hpp"
#include "transport/event_loop.hpp"

namespace farheap::coordinator {

class PortProbe {
 public:
  /// Calls `on_refused` only on a refusal: the listener has gone, or a firewall rejects.
  PortProbe(transport::EventLoop& loop, const transport::Endpoint& address,
            std::function<void()> on_refused);

  bool finished() const { return !socket_; }

 private:
  FileDescriptor socket_;
  std::optional<transport::Watcher> watcher_;
};

}  // namespace farheap::coordinator
