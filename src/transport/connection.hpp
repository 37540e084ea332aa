// An ordered stream of frames over TCP and TLS 1.3, on which both ends have proved a key.
//
// A connection belongs to its loop's thread. Handlers run only inside EventLoop::run_once(), never
// inside a call on the connection, and may destroy it. Destroying it closes it, and calls nothing.
// Each turn of the loop moves a bounded slice of bytes each way. An idle connection holds no
// buffer.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "base/release.hpp"
#include "base/units.hpp"
#include "transport/address.hpp"
#include "transport/credentials.hpp"
#include "transport/endpoint.hpp"
#include "transport/event_loop.hpp"
#include "transport/shared_bytes.hpp"

namespace farheap::transport {

/// Room for the largest object with its key and headers.
inline constexpr std::size_t kMaxFrameBytes = 65 * kMiB;

struct StreamOptions {
  Duration handshake_timeout = std::chrono::seconds(10);
  /// How long the peer may leave a frame unfinished, or our output unread, with no progress.
  Duration stall_timeout = std::chrono::seconds(30);
  /// For the end that connects: how long the peer's host may leave output unacknowledged. Zero
  /// leaves that to the kernel, which takes a quarter of an hour.
  Duration acknowledgement_timeout{};
  /// For the end that connects: the TCP segment size that it asks for, unless zero.
  int segment_bytes = 0;
  std::size_t max_frame_bytes = kMaxFrameBytes;
  /// An accepted connection delivers no frame while more than this waits to be sent, so a peer
  /// that asks and never reads costs bounded memory. The end that connects always reads.
  std::size_t pause_reading_bytes = 4 * kMiB;
  /// Queueing more than this closes the connection.
  std::size_t max_queued_bytes = 512 * kMiB;
  /// The most that one turn of the loop reads, and writes.
  std::size_t slice_bytes = 64 * kKiB;
  /// For the end that connects: all but small amounts are sent by whichever threads call
  /// `EventLoop::send_slice`, or else by the loop. Such a connection cannot rely on `on_drained`.
  bool shares_sending = false;
  /// For the end that connects: it speaks to the node's `Keyring`.
  bool asks_about_keys = false;
};

struct CloseReason {
  enum class Kind : std::uint8_t {
    kUnreachable,  ///< No connection was made.
    kClosed,       ///< The peer closed or reset it.
    kTimedOut,     ///< The handshake or the peer stalled.
    kWrongKey,
    kWrongVersion,
    kMalformed,  ///< The peer is not farheap, or broke the framing.
  };
  Kind kind;
  std::string message;   ///< Names the peer, and says what to check.
  bool orderly = false;  ///< The peer's host closed it, and nothing reset it.
};

class Stream;

class Connection {
 public:
  /// Any handler may be left empty.
  struct Handlers {
    /// The handshake ended well. Only the end that connects gets this.
    std::function<void()> on_open;
    /// The view lasts until the handler returns.
    std::function<void(std::string_view frame)> on_frame;
    /// Everything queued has gone to the kernel: the time for a bulk sender to queue more.
    std::function<void()> on_drained;
    /// The last call. Sends after it are dropped.
    std::function<void(const CloseReason&)> on_close;
    /// Between a turn's system calls and its ciphers, for urgent work that touches no connection.
    std::function<void()> between_steps;
    /// The buffer for frames that arrive in parts is about to have this size, which may be zero.
    /// False pauses reading, and it is asked again once that resumes. It must not close anything.
    std::function<bool(std::size_t bytes)> resize_buffer;
  };

  /// Starts connecting. Frames may be sent at once. Every failure arrives through on_close.
  static std::unique_ptr<Connection> connect(EventLoop& loop, const Endpoint& peer,
                                             const Credentials& credentials, Handlers handlers,
                                             const StreamOptions& options = {});
  /// The same, but a host's name is first looked up afresh.
  static std::unique_ptr<Connection> connect(EventLoop& loop, const Address& peer,
                                             const Credentials& credentials, Handlers handlers,
                                             const StreamOptions& options = {});

  explicit Connection(std::shared_ptr<Stream> stream);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  void set_handlers(Handlers handlers);

  /// Queues one frame. Frames queued together share a system call, made before the loop sleeps.
  void send(std::string frame);
  /// Queues the concatenation of `parts` as one frame. They are held, not copied, until encrypted.
  void send(std::span<const SharedBytes> parts);
  /// Writes one slice now, instead of in the loop's next turn.
  void flush();
  std::size_t queued_bytes() const;
  /// Rises while a long frame is still arriving.
  std::uint64_t received_bytes() const;
  std::uint64_t sent_bytes() const;
  /// Of those sent, what the peer's host has yet to acknowledge. It makes a system call.
  std::size_t unacknowledged_bytes() const;
  /// Frees the buffer for frames, unless a frame is under way, and returns whether it did. The view
  /// of the last frame ends.
  bool release_buffer();

  /// While paused, no frame is delivered, and TCP pushes back on the peer.
  void pause_reading(bool paused);

  /// Says that its peer could not go on over a new one. A rotation then ends it only by force.
  void keep_its_key();

  bool is_open() const;
  /// What the peer stated in the handshake. The connection must have opened.
  Release peer_release() const;
  /// The identity whose key the connecting end proved.
  const Identity& identity() const;
  /// What the connecting process calls itself. Unproven: for logs and fault rules only.
  const std::string& client_name() const;
  const Endpoint& peer() const;
  /// Zero unless it is open.
  std::uint16_t local_port() const;
  /// What its TCP segments can carry, or zero. It makes a system call.
  std::uint32_t segment_bytes() const;
  /// Fills `secret` with bytes that only the two ends can derive. The connection must have opened.
  void export_secret(std::string_view context, std::span<unsigned char> secret) const;

 private:
  std::shared_ptr<Stream> stream_;
};

}  // namespace farheap::transport
