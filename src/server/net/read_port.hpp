// One worker's datagram socket and its channels. Only the worker's thread uses it.
//
// A few requests are answered as they arrive. When more wait, they are moved out of the socket,
// which costs a fraction of answering them, so that light clients can go first.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <span>
#include <string>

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

  /// Counts requests by their time in the server.
  void time_reads();

  /// Answers a few requests, and sends what is due. Returns whether there was any request, or
  /// another worker's reply to send.
  bool serve(Instant now);

  /// Whether an injected delay ends by then.
  bool has_reply_due(Instant by) const { return socket_.next_due().value_or(Instant::max()) <= by; }

  transport::DatagramServer& socket() { return socket_; }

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
  void answer_held();
  void answer(std::span<const transport::DatagramRequest> requests);

  transport::DatagramServer socket_;
  WorkerCounts& counts_;
  DatagramReads reads_;
  FairShares shares_;
  absl::node_hash_map<transport::ChannelId, Channel> channels_;
  std::deque<Waiting> light_;
  std::deque<Waiting> heavy_;
};

}  // namespace farheap::server
