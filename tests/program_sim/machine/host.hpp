// One run of the program, as the simulated network sees it: its streams and datagram sockets.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "program_sim/machine/threads.hpp"
#include "sim/simulation.hpp"
#include "transport/connection.hpp"
#include "transport/datagram_client.hpp"

namespace farheap::sim {

class Host final : public Process {
 public:
  struct Stream {
    Socket socket = 0;
    std::string peer;
    std::shared_ptr<const transport::Connection::Handlers> handlers;
    int epoll = -1;
    std::uint64_t sent_bytes = 0;
    std::uint64_t received_bytes = 0;
  };
  using Inbox = std::deque<std::string>;

  Host(Simulation& pool, Threads& threads, std::string address);

  /// The calling thread runs the connection's loop.
  void connect(const transport::Connection& connection, const std::string& peer,
               transport::Connection::Handlers handlers);
  void send(const transport::Connection& connection, std::string frame);
  void close(const transport::Connection& connection);
  const Stream& stream(const transport::Connection& connection) {
    const Shield shield;
    return streams_.at(&connection);
  }

  /// What an event loop's wait does. Calls the handlers of the loop's connections, and returns
  /// whether anything had happened.
  bool poll(int epoll, Instant deadline);
  void add_to_epoll(int epoll, int descriptor) { epoll_of_[descriptor] = epoll; }
  void signal(int descriptor);

  void add_channel(transport::ChannelId channel, const transport::Connection& connection);
  void send_datagram(transport::ChannelId channel, std::string request,
                     const std::shared_ptr<Inbox>& replies);

  void on_frame(Socket socket, std::string_view frame) override { arrive(socket, frame); }
  void on_close(Socket socket) override { arrive(socket, std::nullopt); }

 private:
  struct Arrival {
    Socket socket = 0;
    std::optional<std::string> frame;  // Empty for a close.
  };

  Stream* find(Socket socket);
  void arrive(Socket socket, std::optional<std::string_view> frame);
  void deliver_one(int epoll);

  Simulation& pool_;
  Threads& threads_;
  std::map<const transport::Connection*, Stream> streams_;
  std::map<int, std::deque<Arrival>> arrivals_;  // By epoll.
  std::map<int, int> epoll_of_;
  std::map<const Thread*, int> last_polled_;
  std::set<int> signalled_;
  std::map<transport::ChannelId, std::string> channel_servers_;
};

}  // namespace farheap::sim
