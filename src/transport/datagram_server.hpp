// One worker's datagram socket, which serves any number of sealed channels.
//
// It has two sides, each for one thread at a time: the channels, with receive() and reply(), and
// the queue of sealed replies, with flush() and next_due().
//
// A worker's turn is receive(), reply() for each request, then flush(). A packet that does not
// authenticate, or was seen before, is counted and never answered.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/clock.hpp"
#include "transport/channel.hpp"
#include "transport/endpoint.hpp"
#include "transport/fault_injector.hpp"

namespace farheap::transport {

class DatagramSocket;

/// Where a reply goes. A plain value, which may be kept to answer later.
struct ReturnPath {
  DatagramSocket* socket = nullptr;  ///< The one that was asked.
  ChannelId channel = 0;
  Endpoint client;
  in6_addr local{};  ///< The address that was asked, if the socket is bound to a wildcard.
  /// When the kernel took the request, by its clock. Set only after time_replies().
  std::chrono::system_clock::time_point arrived;
};

struct DatagramRequest {
  std::string_view message;  ///< Lasts until the next receive().
  void* context = nullptr;   ///< As given to add_channel().
  ReturnPath path;
};

struct DatagramCounters {
  std::uint64_t requests = 0;
  std::uint64_t replies = 0;
  std::uint64_t rejected = 0;  ///< Malformed, unknown, altered or replayed.
  std::uint64_t unsent = 0;    ///< Replies that the kernel refused.
};

class DatagramServer {
 public:
  /// The most that one receive() returns. A full batch means that more are probably waiting.
  static constexpr std::size_t kBatch = 32;

  /// Throws InvalidArgument if the address cannot be bound.
  explicit DatagramServer(const Endpoint& address,
                          FaultInjector& faults = FaultInjector::for_process());
  DatagramServer(const DatagramServer&) = delete;
  DatagramServer& operator=(const DatagramServer&) = delete;
  ~DatagramServer();

  /// `client_name` is Connection::client_name(), for fault rules. An unused channel costs about
  /// 200 bytes.
  void add_channel(const ChannelKeys& keys, void* context, std::string_view client_name = {},
                   std::span<const char> also_used = {});
  void remove_channel(ChannelId id);

  /// Reports each reply's time from the request's arrival in the kernel to the end of its send,
  /// less any injected delay.
  void time_replies(std::function<void(Duration)> on_sent);

  /// Makes one non-blocking system call, and returns the authentic requests. Unless it
  /// `expects_several`, it takes at most one from the socket, and is that much quicker.
  std::span<const DatagramRequest> receive(bool expects_several = true);
  /// Seals at most kMaxReplyBytes, and queues them. Does nothing if the channel has gone.
  void reply(const ReturnPath& path, std::string_view message) { reply(path, message, *this); }
  /// The same, but the reply joins the queue of `sender`.
  void reply(const ReturnPath& path, std::string_view message, DatagramServer& sender);
  /// Sends the queued replies whose injected delay, if any, is over. Free when none is queued, so
  /// call it in every turn, and between slices of other work.
  void flush();
  /// When a delayed packet next needs receive() and flush(). Do not sleep past it.
  std::optional<Instant> next_due() const;

  /// The bound address, with the real port.
  const Endpoint& endpoint() const;
  /// For a Watcher, when the worker would rather sleep.
  int fd() const;
  const DatagramCounters& counters() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace farheap::transport
