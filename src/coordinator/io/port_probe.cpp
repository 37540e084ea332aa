#include "coordinator/io/port_probe.hpp"

#include <sys/socket.h>

#include <cerrno>
#include <utility>

#include "transport/socket.hpp"

namespace farheap::coordinator {

PortProbe::PortProbe(transport::EventLoop& loop, const transport::Endpoint& address,
                     std::function<void()> on_refused)
    : socket_(transport::open_socket(address, SOCK_STREAM)) {
  if (!socket_) return;
  const int started = connect(socket_.get(), address.address(), address.address_length());
  if (started == 0 || errno != EINPROGRESS) {
    if (started != 0 && errno == ECONNREFUSED) on_refused();
    socket_.reset();
    return;
  }
  watcher_.emplace(loop, socket_.get(), [this, on_refused = std::move(on_refused)](auto) {
    int error = 0;
    socklen_t length = sizeof error;
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &length);
    if (error == ECONNREFUSED) on_refused();
    watcher_.reset();
    socket_.reset();
  });
  watcher_->watch({.writable = true});
}

}  // namespace farheap::coordinator
