#include "program_sim/machine/host.hpp"

#include <algorithm>
#include <utility>

namespace farheap::sim {

using transport::Connection;

Host::Host(Simulation& pool, Threads& threads, std::string address)
    : Process(pool.network, std::move(address)), pool_(pool), threads_(threads) {}

void Host::connect(const Connection& connection, const std::string& peer,
                   Connection::Handlers handlers) {
  const Shield shield;
  streams_[&connection] = {network().dial(*this, peer), peer,
                           std::make_shared<Connection::Handlers>(std::move(handlers)),
                           last_polled_.at(Threads::self())};
}

void Host::send(const Connection& connection, std::string frame) {
  const Shield shield;
  Stream& stream = streams_.at(&connection);
  stream.sent_bytes += frame.size();
  network().send(stream.socket, std::move(frame));
}

void Host::close(const Connection& connection) {
  const Shield shield;
  network().close(streams_.extract(&connection).mapped().socket);
}

Host::Stream* Host::find(Socket socket) {
  const auto found = std::ranges::find_if(
      streams_, [&](const auto& entry) { return entry.second.socket == socket; });
  return found == streams_.end() ? nullptr : &found->second;
}

void Host::arrive(Socket socket, std::optional<std::string_view> frame) {
  auto& queue = arrivals_[find(socket)->epoll];
  queue.push_back({socket, std::optional<std::string>(frame)});
  threads_.wake(&queue);
}

void Host::signal(int descriptor) {
  const Shield shield;
  const int epoll = epoll_of_.at(descriptor);
  signalled_.insert(epoll);
  threads_.wake(&arrivals_[epoll]);
}

bool Host::poll(int epoll, Instant deadline) {
  std::size_t frames = 0;
  bool was_signalled = false;
  {
    const Shield shield;
    last_polled_[Threads::self()] = epoll;
    const auto& queue = arrivals_[epoll];
    if (queue.empty() && !signalled_.contains(epoll) && deadline > world().now()) {
      threads_.wait(&queue, deadline);
    }
    was_signalled = signalled_.erase(epoll) != 0;
    if (!queue.empty()) frames = 1 + world().below(queue.size());
  }
  for (std::size_t frame = 0; frame < frames; ++frame) deliver_one(epoll);
  return was_signalled || frames != 0;
}

void Host::deliver_one(int epoll) {
  Arrival arrival;
  std::shared_ptr<const Connection::Handlers> handlers;
  {
    const Shield shield;
    auto& queue = arrivals_[epoll];
    arrival = std::move(queue.front());
    queue.pop_front();
    Stream* const stream = find(arrival.socket);
    if (stream == nullptr) return;
    handlers = stream->handlers;
    if (arrival.frame) stream->received_bytes += arrival.frame->size();
  }
  if (arrival.frame) {
    handlers->on_frame(*arrival.frame);
  } else {
    handlers->on_close({transport::CloseReason::Kind::kClosed, "the connection closed"});
  }
}

void Host::add_channel(transport::ChannelId channel, const Connection& connection) {
  const Shield shield;
  channel_servers_[channel] = stream(connection).peer;
}

void Host::send_datagram(transport::ChannelId channel, std::string request,
                         const std::shared_ptr<Inbox>& replies) {
  const Shield shield;
  const auto server = std::ranges::find_if(pool_.servers, [&](const auto& node) {
    return node && node->address() == channel_servers_.at(channel);
  });
  if (server == pool_.servers.end()) return;
  ServerNode& node = **server;
  // A real socket's sealing refuses a packet that comes twice, in either direction.
  const auto unread = std::make_shared<std::optional<std::string>>(std::move(request));
  const auto serve = [=, &node, &net = network(), home = address()] {
    const auto asked = std::exchange(*unread, std::nullopt);
    if (!asked) return;
    node.answer_datagram(channel, *asked, [=, &node, &net](std::string answer) {
      const auto reply = std::make_shared<std::optional<std::string>>(std::move(answer));
      net.send_datagram(node.address(), home, [replies, reply] {
        if (auto whole = std::exchange(*reply, std::nullopt)) replies->push_back(std::move(*whole));
      });
    });
  };
  network().send_datagram(address(), node.address(), node.guarded(serve));
}

}  // namespace farheap::sim
