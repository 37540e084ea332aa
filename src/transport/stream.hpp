// The working state behind a Connection: frames to TLS to the wire, and back.
//
// All progress happens in turn(), which the loop calls. A handler may close the stream or drop its
// Connection, so turn() holds a reference to the stream and checks closed() after each handler.
#pragma once

#include <memory>
#include <optional>

#include "transport/connection.hpp"
#include "transport/frame_reader.hpp"
#include "transport/keyring.hpp"
#include "transport/sender.hpp"
#include "transport/tls_session.hpp"
#include "transport/wire.hpp"

namespace farheap::transport {

class Stream : public std::enable_shared_from_this<Stream> {
 public:
  Stream(EventLoop& loop, const Endpoint& peer, TlsSession::Role role,
         const Credentials& credentials, const StreamOptions& options);

  /// Call one of these once.
  void connect();
  void look_up_and_connect(const Address& peer);
  void accept(FileDescriptor socket, FaultInjector& faults);

  void accept_keys(std::shared_ptr<const PoolKeys> keys) { tls_.accept_keys(std::move(keys)); }
  /// Lets the keyring list and end this open stream. False if its key has just been retired.
  bool enrol(Keyring& keyring);
  void keep_its_key() { keeps_its_key_ = true; }

  void set_handlers(Connection::Handlers handlers);
  void send(std::span<const SharedBytes> parts);
  void flush();
  void pause_reading(bool paused);
  bool release_buffer() { return reader_.release_memory(); }
  /// Sends a last slice and closes, with no call to any handler.
  void close();

  bool is_open() const { return opened_ && !closed(); }
  std::uint64_t received_bytes() const { return wire_ ? wire_->bytes_received() : 0; }
  std::uint64_t sent_bytes() const { return wire_ ? wire_->bytes_sent() : 0; }
  std::size_t unacknowledged_bytes() const { return wire_ ? wire_->unacknowledged_bytes() : 0; }
  std::size_t queued_bytes() const {
    return (sender_ ? sender_->queued_bytes() : 0) + (wire_ ? wire_->unsent_bytes() : 0);
  }
  EventLoop& loop() const { return loop_; }
  const TlsSession& tls() const { return tls_; }
  const Endpoint& peer() const { return peer_; }
  std::uint16_t local_port() const { return wire_ ? wire_->local_port() : 0; }
  std::uint32_t segment_bytes() const { return wire_ ? wire_->segment_bytes() : 0; }

 private:
  /// Counts the checks in a row at which one direction had work but had not moved.
  struct StallMeter {
    int check(bool waiting, std::uint64_t bytes_moved);
    std::uint64_t last_bytes = 0;
    int checks = 0;
  };

  void follow_lookup();
  void attach(FileDescriptor socket);
  void turn(bool readable);
  bool has_long_work(bool readable) const;
  void read_slice();
  void write_slice();
  /// The same, and gives way between sealing and writing.
  void write_slice_in_steps();
  std::size_t sent_slice_bytes() const;
  void share_or_write_slice();
  void follow_handshake();
  std::string_view deliver(std::string_view plain);
  bool resize_buffer(std::size_t bytes);
  void give_way() const;
  void schedule_turn();
  void check_deadlines();
  bool wants_frames() const;
  bool is_from_program() const { return !tls_.is_client() && !tls_.identity().is_pool(); }
  bool closed() const { return handlers_ == nullptr; }
  std::optional<CloseReason> find_failure() const;
  void fail(CloseReason reason);
  void release();

  EventLoop& loop_;
  Endpoint peer_;
  bool keeps_its_key_ = false;
  bool is_dismissed_ = false;  ///< The peer has been told to close it.
  std::string peer_name_;      ///< As the user wrote it, if the user did.
  std::unique_ptr<Lookup> lookup_;
  const StreamOptions options_;
  std::shared_ptr<const Connection::Handlers> handlers_;
  TlsSession tls_;
  std::shared_ptr<Wire> wire_;
  FaultInjector* unapplied_faults_ = nullptr;  ///< Until the client has named itself.
  FrameReader reader_;
  std::string undelivered_;  ///< Decrypted, but not yet given to a handler.
  std::shared_ptr<Sender> sender_ = std::make_shared<Sender>();
  Timer turn_timer_;
  Timer deadline_timer_;
  StallMeter input_stall_;
  StallMeter output_stall_;
  std::optional<CloseReason> failure_;  ///< Found outside a turn, and reported in the next.
  std::shared_ptr<void> enrolment_;
  std::size_t handshake_bytes_ = 0;
  bool opened_ = false;
  bool paused_ = false;
  bool owes_drained_ = false;
};

}  // namespace farheap::transport
