// One worker's datagram socket and its channels. While that worker is held up, an idle one stands
// in.
//
// Whoever serves a port holds its lock until the replies are sealed, and then sends them from its
// own queue. That second half is the longer.
//
// A few requests are answered as they arrive. When more wait, they are moved out of the socket,
// which costs a fraction of answering them, so that light clients can go first.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <deque>
#include <optional>
#include <span>
#include <string>

#include "base/spin_lock.hpp"
#include "server/net/fair_shares.hpp"
#include "server/replica/datagram_reads.hpp"
#include "transport/datagram_server.hpp"

namespace farheap::server {

class ReadPort {
 public:
  ReadPort(const transport::Endpoint& address, transport::FaultInjector& faults,
           WorkerCounts& counts);

  void add_channel(const transport::ChannelKeys& keys, Owner owner, const std::string& client_name);
  void remove_channel(transport::ChannelId id);

  /// For a server with flash. It is the lane of the port's own worker.
  void load_values_in(Lane& lane) { flash_lane_ = &lane; }
  /// Counts requests by their time in the server.
  void time_reads();

  /// For the replies to carry.
  void set_busy_percent(std::uint8_t percent);
  /// Answers a few requests, and sends what is due. Returns whether there was any request.
  bool serve(Instant now);
  /// The same for another worker's port, if nobody has looked at it lately.
  bool stand_in(ReadPort& other, Instant now);
  /// Before the worker sleeps. Nobody stands in until the next serve().
  /// False if requests are still queued.
  bool close();

  /// Whether an injected delay ends by then.
  bool has_reply_due(Instant by) const { return socket_.next_due().value_or(Instant::max()) <= by; }

  const transport::DatagramServer& socket() const { return socket_; }

 private:
  struct Channel {
    Owner owner;
    FairShares::Client share;
  };

  struct Waiting {
    Channel* channel;
    transport::ReturnPath path;
    absl::InlinedVector<char, 64> message;
  };

  void hold(std::span<const transport::DatagramRequest> requests);
  bool take_turn(Instant now, ReadPort& by);
  void park(const transport::DatagramRequest& request, const ReadPort& by);
  bool answer_parked();
  void answer_held(ReadPort& by);
  void answer(std::span<const transport::DatagramRequest> requests, ReadPort& by);

  transport::DatagramServer socket_;
  WorkerCounts& counts_;
  DatagramReads reads_;
  Lane* flash_lane_ = nullptr;
  std::atomic<std::uint8_t> busy_percent_{0};
  /// When another worker should look, unless somebody has by then.
  alignas(kCacheLineBytes) std::atomic<Instant> look_by_{Instant::max()};

  // It guards the rest, and the socket's channels.
  alignas(kCacheLineBytes) SpinLock lock_;
  Instant alone_until_;
  FairShares shares_;
  absl::node_hash_map<transport::ChannelId, Channel> channels_;
  std::deque<Waiting> light_;
  std::deque<Waiting> heavy_;
  std::deque<Waiting> parked_;  // They wait for flash.
  /// They are tried in rounds, the oldest first. Those at the front have yet to be, in this one.
  std::size_t untried_ = 0;
  /// How far the worker's reads of flash had got when the round began.
  std::optional<std::uint64_t> parked_at_progress_;
};

}  // namespace farheap::server
