// Simulated hosts and the streams and datagrams between them.
//
// A stream behaves like TCP: each direction is ordered and loses nothing while it lasts, and
// whatever is blocked, a close included, arrives once the block is lifted. A datagram may be lost,
// repeated or overtaken.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "sim/world/world.hpp"

namespace farheap::sim {

class Process;

/// One end of a stream. The two ends differ in their lowest bit.
using Socket = std::uint64_t;

struct Weather {
  Duration latency = 100us;  // Each hop takes up to this long,
  Duration spike = 0ms;      // and one in a hundred up to this much longer.
  std::uint64_t datagram_mishap_percent = 0;
};

class Network {
 public:
  explicit Network(World& world) : world_(world) {}

  World& world() { return world_; }
  void set_weather(const Weather& weather) { weather_ = weather; }

  /// Both are one way, between addresses. "*" is any address.
  void block(const std::string& from, const std::string& to);
  void unblock(const std::string& from, const std::string& to);
  /// Cuts a host off with a firewall that refuses connections to it.
  void reject(const std::string& address);
  void end_rejection(const std::string& address);
  bool rejects(const std::string& address) const { return rejected_.contains(address); }
  /// Connections to the host are refused, but its own work, as if it advertised a wrong address.
  void hide(const std::string& address) { hidden_.insert(address); }
  void reveal(const std::string& address) { hidden_.extract(address); }
  bool hides(const std::string& address) const { return hidden_.contains(address); }
  void unblock_all();
  /// Breaks every stream of a host, as a middlebox might. Its peers still get what it had sent.
  void reset_streams(const std::string& address);
  /// The same, as by a power cut: a peer hears of it only once it sends something.
  void forget_streams(const std::string& address);

  /// Runs after each frame is delivered, so a fault can fall between two that arrive together.
  void after_each_frame(std::function<void()> task) { after_frame_ = std::move(task); }

  Socket dial(const Process& from, const std::string& to);
  void send(Socket socket, std::string frame);
  void close(Socket socket);
  void send_datagram(const std::string& from, const std::string& to, std::function<void()> arrive);
  /// To the weather.
  std::uint64_t datagrams_lost() const { return datagrams_lost_; }
  /// Like a datagram, but lost only to a block.
  void carry(const std::string& from, const std::string& to, std::function<void()> arrive);
  bool listens(const std::string& address) const { return hosts_.contains(address); }

 private:
  friend class Process;

  struct Segment {
    enum class Kind : std::uint8_t { kOpen, kFrame, kClose, kReset };
    Kind kind = Kind::kFrame;
    Instant due;
    std::string frame;
  };

  struct End {
    std::string address;
    std::string peer_address;
    Process* process = nullptr;  // Null before the accept.
    std::deque<Segment> incoming;
  };

  void attach(Process& process);
  /// Closes the process's sockets. Some of what it sent last may never have left it.
  void detach(const Process& process);
  void retry_deliveries();

  bool blocked(const std::string& from, const std::string& to) const;
  Duration hop();
  void push(Socket to, Segment::Kind kind, std::string frame = {});
  void deliver(Socket to);
  bool deliver_one(Socket to);

  World& world_;
  Weather weather_;
  std::uint64_t datagrams_lost_ = 0;
  std::function<void()> after_frame_;
  std::map<std::string, Process*> hosts_;
  std::map<Socket, End> ends_;
  std::set<Socket> forgotten_;
  Socket last_socket_ = 1;
  std::multiset<std::pair<std::string, std::string>> blocks_;
  std::multiset<std::string> rejected_;
  std::multiset<std::string> hidden_;
};

/// One run of a program on a host. Destroying it is `kill -9`.
class Process {
 public:
  Process(Network& network, std::string address);
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  virtual ~Process();

  const std::string& address() const { return address_; }
  bool paused() const { return paused_; }
  /// Returns a call that resumes it, if it is then still alive.
  std::function<void()> pause();
  void resume();

  /// Wraps `task` so that it does nothing once the process is dead, and waits while it is paused.
  std::function<void()> guarded(std::function<void()> task);
  void after(Duration delay, std::function<void()> task);

  virtual void on_accept(Socket /*socket*/, const std::string& /*peer_address*/) {}
  virtual void on_frame(Socket socket, std::string_view frame) = 0;
  virtual void on_close(Socket socket) = 0;
  /// Something other than the peer's host has ended it.
  virtual void on_reset(Socket socket) { on_close(socket); }

 protected:
  Network& network() { return network_; }
  World& world() { return network_.world(); }

 private:
  Network& network_;
  std::string address_;
  bool paused_ = false;
  std::vector<std::function<void()>> overdue_;
  std::shared_ptr<Process*> life_;
};

}  // namespace farheap::sim
