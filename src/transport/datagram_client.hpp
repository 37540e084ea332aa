// The client's end of one sealed datagram channel, on a connected socket of its own.
//
// One thread may send while another receives. The caller keeps two senders, or two receivers,
// apart. Messages may be lost or reordered, but are never altered or delivered twice.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string_view>

#include "base/file_descriptor.hpp"
#include "base/prefetch_list.hpp"
#include "transport/channel.hpp"
#include "transport/endpoint.hpp"
#include "transport/receive_buffer.hpp"

namespace farheap::transport {

class DatagramClient {
 public:
  /// Throws Unavailable if no socket can be made.
  DatagramClient(const Endpoint& server, const ChannelKeys& keys);
  DatagramClient(const DatagramClient&) = delete;
  DatagramClient& operator=(const DatagramClient&) = delete;
  ~DatagramClient();

  /// Another socket on the same channel, which gets the replies to its own requests. Any thread may
  /// call this. Each socket refuses repeats by itself, so the caller must be able to tell a reply
  /// to one socket's request from a reply to another's. Throws as the constructor does.
  std::unique_ptr<DatagramClient> open_sibling() const;

  /// Seals and sends at most kMaxRequestBytes. Never blocks. False means that it surely was lost.
  bool send(std::string_view request);

  /// Makes one non-blocking system call, passes each whole reply to `on_reply`, and returns their
  /// number. A view lasts until `on_reply` returns. If at most one reply is due, saying so halves
  /// the kernel's work.
  std::size_t receive(ReceiveBuffer& buffer, absl::FunctionRef<void(std::string_view)> on_reply,
                      bool expects_several = true);

  /// For the thread that sends.
  void list_state(PrefetchList& list) const;

  /// How many times the server's host has said that nothing listens on the port. Only a hint.
  std::uint64_t refusals() const;
  /// How many bytes of replies may be outstanding without overflowing the socket's buffer.
  std::size_t receive_capacity_bytes() const;
  /// For poll(), when a thread would rather sleep.
  int fd() const { return socket_.get(); }

 private:
  struct Channel;
  struct Halves;

  explicit DatagramClient(std::shared_ptr<Channel> channel);

  std::shared_ptr<Channel> channel_;
  FileDescriptor socket_;
  std::unique_ptr<Halves> halves_;
};

}  // namespace farheap::transport
