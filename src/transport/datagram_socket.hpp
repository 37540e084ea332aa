// A server's unconnected UDP socket, which can move a batch of datagrams in one system call.
// Bound to a wildcard, it answers from the address that was asked, as a connected client requires.
#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <span>

#include "base/file_descriptor.hpp"
#include "base/mapping.hpp"
#include "transport/packet_queue.hpp"

namespace farheap::transport {

class DatagramSocket {
 public:
  static constexpr std::size_t kBatch = DatagramServer::kBatch;

  explicit DatagramSocket(const Endpoint& address);
  DatagramSocket(const DatagramSocket&) = delete;
  DatagramSocket& operator=(const DatagramSocket&) = delete;
  ~DatagramSocket() = default;

  /// Makes path() say when each packet arrived.
  void stamp_arrivals();
  /// Returns how many packets arrived, up to `most`. They last until the next call.
  std::size_t receive(std::size_t most);
  std::span<char> packet(std::size_t index) const;
  /// With no channel yet.
  ReturnPath path(std::size_t index);

  /// Sends up to kBatch trains of packets, and returns how many the kernel refused. From any
  /// thread.
  std::size_t send(std::span<PacketQueue::Entry> trains);

  const Endpoint& endpoint() const { return endpoint_; }
  int fd() const { return socket_.get(); }

 private:
  struct Envelope {
    iovec bytes;
    sockaddr_in6 peer;
    alignas(cmsghdr)
        std::array<char, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(timespec))> control;
  };

  void prepare_to_receive(std::size_t index);
  bool try_receive_plainly();
  msghdr address_train(PacketQueue::Entry& train, Envelope& envelope) const;
  bool send_one_by_one(PacketQueue::Entry& train) const;

  FileDescriptor socket_;
  Endpoint endpoint_;
  bool wildcard_;
  bool wants_control_;                     ///< Whether a request needs its control messages.
  std::atomic<bool> may_fragment_{false};  ///< Once a route has turned out too narrow for a packet.
  Mapping buffers_;
  std::array<Envelope, kBatch> envelopes_{};
  std::array<mmsghdr, kBatch> received_{};
  std::size_t received_count_ = kBatch;
};

}  // namespace farheap::transport
