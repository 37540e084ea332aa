// One worker's datagram socket and its channels. Only the worker's thread uses it.
#pragma once

#include <absl/container/node_hash_map.h>

#include <string>

#include "server/replica/datagram_reads.hpp"
#include "transport/datagram_server.hpp"

namespace farheap::server {

class ReadPort {
 public:
  ReadPort(const transport::Endpoint& address, transport::FaultInjector& faults,
           WorkerCounts& counts);

  void add_channel(const transport::ChannelKeys& keys, Owner owner, const std::string& client_name);
  void remove_channel(transport::ChannelId id);

  /// Answers one batch, and sends what is due. Returns whether there was any request.
  bool serve();

  const transport::DatagramServer& socket() const { return socket_; }

 private:
  transport::DatagramServer socket_;
  WorkerCounts& counts_;
  DatagramReads reads_;
  absl::node_hash_map<transport::ChannelId, Owner> channels_;
};

}  // namespace farheap::server
