// Proves that a server's process has ended, which a refused connection alone does not: a firewall
// refuses them too. It also shows that the server can be reached at the address that it gave.
//
// It holds a connection to the server on which nothing follows the greeting. The kernel closes such
// a connection in good order when the process ends, while a firewall can only reset it. The proof
// is an orderly close, after which no new connection can be made. A proxy's end gives both, so the
// server must also have seen the connection come from its real port, and with the odd segment
// size that it asked for. Each TCP connection settles its own, and a proxy makes a second one.
#pragma once

#include <functional>
#include <memory>

#include "protocol/data_messages.hpp"
#include "transport/connection.hpp"

namespace farheap::coordinator {

class Lifeline {
 public:
  /// A broken connection is made again while `is_wanted()`.
  /// `on_dialled` is told, after each attempt, whether this run of the server answered at the
  /// address.
  Lifeline(transport::EventLoop& loop, protocol::ServerId server, std::uint64_t run,
           const transport::Endpoint& address, std::function<transport::Credentials()> secret,
           std::function<bool()> is_wanted, std::function<void()> on_ended,
           std::function<void(bool)> on_dialled);

  /// Whether the server has answered, with no proxy between.
  bool is_direct() const { return direct_; }
  std::uint64_t run() const { return run_; }
  bool is_welcomed() const { return welcomed_; }
  bool finished() const { return finished_; }

 private:
  void dial();
  void greeted(std::string_view frame);
  void closed(const transport::CloseReason& reason);

  transport::EventLoop& loop_;
  const protocol::ServerId server_;
  const std::uint64_t run_;
  const transport::Endpoint address_;
  const std::function<transport::Credentials()> secret_;
  const std::function<bool()> is_wanted_;
  const std::function<void()> on_ended_;
  const std::function<void(bool)> on_dialled_;
  transport::Timer redial_;
  std::unique_ptr<transport::Connection> connection_;
  bool open_ = false;
  bool welcomed_ = false;
  bool direct_ = false;
  int tries_left_ = 0;  // After an orderly close.
  bool finished_ = false;
};

}  // namespace farheap::coordinator
