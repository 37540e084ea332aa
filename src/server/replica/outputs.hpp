// All that a replica does to the outside world. A worker supplies sockets, and a simulator queues.
//
// No call may re-enter the replica, except that `serve_reads` may answer datagram reads.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "protocol/control.hpp"
#include "protocol/data_messages.hpp"
#include "server/replica/reply_frame.hpp"

namespace farheap::server {

class HeapCopy;

/// Chosen by the driver, for accepted and dialled connections alike. Never zero, and never reused.
using ConnectionId = std::uint64_t;

/// Whose reads a connection, and each of its datagram channels, carries.
struct Owner {
  std::shared_ptr<HeapCopy> heap;
  protocol::Epoch epoch = 0;
  bool only_reads = false;  // It is one of a published heap's readers.
};

/// How much of a worker's time its clients leave for a repair.
enum class RepairTime : std::uint8_t { kPlenty, kSome, kNone };

class Outputs {
 public:
  Outputs() = default;
  Outputs(const Outputs&) = delete;
  Outputs& operator=(const Outputs&) = delete;
  virtual ~Outputs() = default;

  virtual void send(ConnectionId connection, std::string frame) = 0;
  /// The same for a frame that may borrow the store's pages.
  virtual void send_objects(ConnectionId connection, ReplyFrame frame) {
    send(connection, std::move(frame).joined());
  }
  /// Starts connecting to another server. Frames may be sent at once; a failure is a close.
  virtual ConnectionId dial(protocol::ServerId server, const std::string& address) = 0;
  /// The replica hears no more of the connection.
  virtual void close(ConnectionId connection) = 0;
  /// To every coordinator that is linked.
  virtual void tell_coordinators(const protocol::ControlMessage& message) = 0;
  /// Asks for an early heartbeat.
  virtual void report_soon() = 0;

  /// Opens datagram channels that last as long as the connection.
  virtual std::vector<protocol::ChannelOffer> open_channels(ConnectionId /*connection*/,
                                                            const Owner& /*owner*/) {
    return {};
  }
  /// What the peer is doing would be lost with this connection.
  virtual void mark_irreplaceable(ConnectionId /*connection*/) {}
  /// Whether so much waits to be sent that long replies should not be started.
  virtual bool congested(ConnectionId /*connection*/) { return false; }
  /// Any count that rises as bytes arrive, within a frame too.
  virtual std::uint64_t received_bytes(ConnectionId /*connection*/) { return 0; }
  /// Called every few microseconds during longer work, with no lock held.
  virtual void serve_reads() {}
  /// This part of the present frame is in the store, and will not be read again.
  virtual void note_copied(std::string_view /*part*/) {}
  /// Whether nobody has wanted anything for so long that a job may take another slice at once.
  virtual bool has_spare_time() { return false; }
  virtual RepairTime repair_time() { return RepairTime::kPlenty; }
  virtual bool is_busy_with_reads() { return false; }
  /// There are new fills, which any worker may take.
  virtual void wake_workers() {}
};

}  // namespace farheap::server
