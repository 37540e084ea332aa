#include "transport/stream.hpp"

#include <fmt/core.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>

#include "base/system_error.hpp"
#include "base/uncancellable.hpp"
#include "transport/socket.hpp"

namespace farheap::transport {
namespace {

using Kind = CloseReason::Kind;

constexpr std::size_t kReadBytes = 64 * kKiB;
constexpr std::size_t kLargestKeptFrameBytes = 2 * kMiB;
/// With this much to send, a system call for each short slice would halve the rate.
constexpr std::size_t kLongRunBytes = kMiB;
/// What a brief run of the loop reads at once. A longer frame is long work.
constexpr std::size_t kBriefReadBytes = 20 * kKiB;
/// Less than this is sent before another core has fetched the connection's state.
constexpr std::size_t kBytesWorthSharing = 16 * kKiB;
/// A real handshake takes under 1 KiB.
constexpr std::size_t kMaxHandshakeBytes = 8 * kKiB;
/// Stalls are counted in checks, not by the clock, so that a pause of this process blames no peer.
constexpr int kChecksPerStall = 30;
/// Well within the time for which an owner's host may be silent.
constexpr auto kLongestProbeInterval = std::chrono::seconds(2);

CloseReason cut_off() { return {Kind::kClosed, "was cut off for its old key"}; }

}  // namespace

Stream::Stream(EventLoop& loop, const Endpoint& peer, TlsSession::Role role,
               const Credentials& credentials, const StreamOptions& options)
    : loop_(loop),
      peer_(peer),
      options_(options),
      handlers_(std::make_shared<Connection::Handlers>()),
      tls_(role, credentials, options.asks_about_keys ? kKeysProtocol : kProtocolVersion),
      reader_(options.max_frame_bytes),
      turn_timer_(loop, [this] { turn(false); }),
      deadline_timer_(loop, [this] { check_deadlines(); }) {}

void Stream::connect() {
  const Uncancellable uncancellable;
  FileDescriptor socket = open_socket(peer_, SOCK_STREAM);
  if (socket && options_.segment_bytes != 0) {
    set_option(socket, IPPROTO_TCP, TCP_MAXSEG, options_.segment_bytes);
  }
  if (!socket || (::connect(socket.get(), peer_.address(), peer_.address_length()) != 0 &&
                  errno != EINPROGRESS)) {
    failure_ = {Kind::kUnreachable, "cannot be reached: " + errno_text()};
    schedule_turn();
    return;
  }
  if (const auto timeout = options_.acknowledgement_timeout / std::chrono::milliseconds(1)) {
    set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout));
  }
  attach(std::move(socket));
  // The hello waits in the wire's backlog until the socket has connected.
  std::array<char, TlsSession::kRecordBytes> unused;
  tls_.decrypt({}, unused);
  schedule_turn();
}

void Stream::look_up_and_connect(const Address& peer) {
  peer_name_ = peer.text();
  lookup_ = std::make_unique<Lookup>(peer);
  follow_lookup();
}

void Stream::follow_lookup() {
  if (!lookup_->is_done()) return turn_timer_.start_after(Lookup::kPollPeriod);
  if (loop_.puts_off_long_work()) return schedule_turn();
  const std::unique_ptr<Lookup> lookup = std::move(lookup_);
  if (lookup->endpoint()) {
    peer_ = *lookup->endpoint();
    return connect();
  }
  failure_ = {Kind::kUnreachable, "has no address: " + lookup->error()};
  schedule_turn();
}

void Stream::accept(FileDescriptor socket, FaultInjector& faults) {
  unapplied_faults_ = &faults;
  attach(std::move(socket));
}

bool Stream::enrol(Keyring& keyring) {
  const auto end = [weak = weak_from_this()](Cut cut) {
    const auto self = weak.lock();
    if (!self || self->closed() || (cut == Cut::kTrial && self->keeps_its_key_)) return;
    if (cut == Cut::kTrial && self->is_from_program()) {
      // A paused program cannot dial again, and its connections are all that shows it to be alive.
      self->sender_->try_dismiss();
      self->is_dismissed_ = true;
    } else {
      self->failure_ = cut_off();
    }
    self->schedule_turn();
  };
  enrolment_ =
      keyring.admit({tls_.identity().key_name(), tls_.client_key().fingerprint(),
                     tls_.client_name(), peer_.to_string()},
                    [&loop = loop_, end](Cut cut) { loop.post([end, cut] { end(cut); }); });
  return enrolment_ != nullptr;
}

void Stream::attach(FileDescriptor socket) {
  wire_ =
      std::make_shared<Wire>(loop_, std::move(socket), [this](bool readable) { turn(readable); });
  deadline_timer_.start_after(options_.handshake_timeout);
}

void Stream::set_handlers(Connection::Handlers handlers) {
  if (!closed()) handlers_ = std::make_shared<Connection::Handlers>(std::move(handlers));
}

void Stream::send(std::span<const SharedBytes> parts) {
  if (closed() || failure_) return;
  std::size_t length = 0;
  for (const SharedBytes& part : parts) length += part.bytes.size();
  if (length > kMaxFrameBytes) {
    failure_ = {Kind::kMalformed, "cannot be sent a frame of " + format_bytes(length)};
  } else if (queued_bytes() + length > options_.max_queued_bytes) {
    failure_ = {Kind::kTimedOut, "left " + format_bytes(queued_bytes()) + " unread"};
  } else {
    sender_->queue(parts);
    owes_drained_ = true;
  }
  schedule_turn();
}

void Stream::flush() {
  if (!wire_ || sender_->queued_bytes() == 0) return;
  write_slice();
  schedule_turn();
}

void Stream::pause_reading(bool paused) {
  if (std::exchange(paused_, paused) != paused) schedule_turn();
}

void Stream::close() {
  write_slice();
  release();
}

void Stream::give_way() const {
  // As with any handler, it may close this stream.
  if (const auto handlers = handlers_; !closed() && handlers->between_steps)
    handlers->between_steps();
}

void Stream::schedule_turn() {
  if (!closed() && !turn_timer_.pending()) turn_timer_.start_at(Clock::now());
}

bool Stream::wants_frames() const {
  return !closed() && !paused_ && !failure_ &&
         (tls_.is_client() || queued_bytes() <= options_.pause_reading_bytes);
}

void Stream::turn(bool readable) {
  if (lookup_) return follow_lookup();
  if (has_long_work(readable) && loop_.puts_off_long_work()) {
    if (!opened_) return schedule_turn();
    readable = false;
  }
  const auto self = shared_from_this();
  if (!undelivered_.empty()) {
    const std::string plain = std::exchange(undelivered_, {});
    undelivered_ = deliver(plain);
  } else if (readable) {
    read_slice();
  }
  give_way();
  share_or_write_slice();
  give_way();
  if (closed()) return;
  if (auto failure = find_failure()) {
    fail(std::move(*failure));
    return;
  }
  if (owes_drained_ && queued_bytes() == 0) {
    owes_drained_ = false;
    if (const auto handlers = handlers_; handlers->on_drained) handlers->on_drained();
    if (closed()) return;
  }

  wire_->await(!opened_ || wants_frames());
  const bool can_deliver = !undelivered_.empty() && wants_frames();
  const bool can_write = !options_.shares_sending && sender_->can_send();
  if (can_write || can_deliver || failure_ || (owes_drained_ && queued_bytes() == 0)) {
    schedule_turn();
  } else {
    turn_timer_.cancel();
  }
  if (opened_ && !deadline_timer_.pending()) {
    deadline_timer_.start_after(options_.stall_timeout / kChecksPerStall);
  }
}

bool Stream::has_long_work(bool readable) const {
  return !opened_ || (readable && reader_.unfinished_length() > kBriefReadBytes);
}

void Stream::read_slice() {
  std::array<char, kReadBytes> sealed;
  std::array<char, kReadBytes + TlsSession::kRecordBytes> plain;
  const std::size_t slice_bytes = loop_.is_brief() ? kBriefReadBytes : options_.slice_bytes;
  for (std::size_t left = slice_bytes; left != 0 && (!opened_ || wants_frames());) {
    const std::size_t wanted = std::min(left, opened_ ? kReadBytes : kMaxHandshakeBytes);
    const std::string_view input = wire_->read(std::span(sealed).first(wanted));
    if (input.empty()) return;
    if (!opened_) handshake_bytes_ += input.size();
    give_way();
    const std::string_view decrypted = tls_.decrypt(input, plain);
    give_way();
    if (closed()) return;
    if (!opened_) follow_handshake();
    undelivered_ = deliver(decrypted);
    if (input.size() < wanted || !is_open()) return;
    left -= wanted;
  }
}

void Stream::follow_handshake() {
  if (unapplied_faults_ != nullptr && !tls_.client_name().empty()) {
    wire_->inject({*std::exchange(unapplied_faults_, nullptr), tls_.client_name()});
  }
  if (!tls_.is_established()) return;
  opened_ = true;
  wire_->established();
  // Or a full socket would outlast a paused program's machine by half an hour.
  if (is_from_program()) wire_->limit_probe_interval(kLongestProbeInterval);
  wire_->write(std::exchange(tls_.output(), {}));
  std::function<void()> on_kernel_full;
  if (options_.shares_sending) {
    on_kernel_full = [&loop = loop_, weak = weak_from_this()] {
      loop.post([weak] {
        if (const auto self = weak.lock()) self->schedule_turn();
      });
    };
  }
  sender_->start(wire_, tls_.sealer(), std::move(on_kernel_full));
  deadline_timer_.cancel();
  if (const auto handlers = handlers_; handlers->on_open) handlers->on_open();
}

/// Returns the bytes that must wait because reading paused, or for the next brief run.
std::string_view Stream::deliver(std::string_view plain) {
  while (!plain.empty() && wants_frames()) {
    const auto frame =
        reader_.next(plain, [this](std::size_t bytes) { return resize_buffer(bytes); });
    if (const auto length = reader_.oversized()) {
      failure_ = {Kind::kMalformed, fmt::format("sent a frame of {} bytes, and the limit is {}",
                                                *length, options_.max_frame_bytes)};
    } else if (const auto handlers = handlers_; frame && handlers->on_frame) {
      handlers->on_frame(*frame);
      // Where nobody counts it, a large value must not stay behind in each link.
      if (frame->size() > kLargestKeptFrameBytes && !handlers->resize_buffer)
        reader_.release_memory();
      if (loop_.is_brief()) break;
    }
  }
  return plain;
}

bool Stream::resize_buffer(std::size_t bytes) {
  if (!handlers_->resize_buffer || handlers_->resize_buffer(bytes)) return true;
  paused_ = true;
  return false;
}

// A brief run may have many connections to write to, and each takes a system call.
void Stream::share_or_write_slice() {
  if (options_.shares_sending && is_open() && !tls_.failure() &&
      (loop_.is_brief() || sender_->queued_bytes() >= kBytesWorthSharing)) {
    loop_.send_board_.list(sender_);
  } else if (is_open() && !tls_.failure() && handlers_->between_steps && !options_.shares_sending) {
    write_slice_in_steps();
  } else {
    write_slice();
  }
}

void Stream::write_slice_in_steps() {
  sender_->try_send(sent_slice_bytes(), loop_.send_buffer_, SendSteps::kOne);
  if (!sender_->has_sealed_slice()) return;
  give_way();
  if (!closed()) sender_->try_send(0, loop_.send_buffer_, SendSteps::kOne);
}

std::size_t Stream::sent_slice_bytes() const {
  return std::max(options_.slice_bytes, sender_->queued_bytes() > kLongRunBytes ? kReadBytes : 0);
}

void Stream::write_slice() {
  if (!wire_) return;
  if (!opened_) {
    wire_->push();
    return wire_->write(std::exchange(tls_.output(), {}));
  }
  if (tls_.failure()) return sender_->try_alert();
  if (options_.shares_sending && !sender_->can_send()) return;
  if (sender_->try_send(sent_slice_bytes(), loop_.send_buffer_) && options_.shares_sending) {
    loop_.send_board_.list(sender_);
  }
}

std::optional<CloseReason> Stream::find_failure() const {
  if (failure_) return failure_;
  if (!undelivered_.empty()) return std::nullopt;  // What arrived before the end is still owed.
  if (is_dismissed_ && (tls_.failure() || wire_->ending())) return cut_off();
  if (tls_.failure()) return tls_.failure();
  if (!opened_ && handshake_bytes_ >= kMaxHandshakeBytes) {
    return CloseReason{Kind::kMalformed, "sent too long a handshake"};
  }
  const auto error = wire_->ending();
  if (!error) return std::nullopt;
  if (*error != 0 && wire_->bytes_sent() == 0 && tls_.is_client()) {
    return CloseReason{Kind::kUnreachable, "cannot be reached: " + errno_text(*error)};
  }
  return CloseReason{
      Kind::kClosed,
      fmt::format("closed the connection{}{}", opened_ ? "" : " during the handshake",
                  *error == 0 ? "" : ": " + errno_text(*error)),
      *error == 0};
}

int Stream::StallMeter::check(bool waiting, std::uint64_t bytes_moved) {
  const bool moved = std::exchange(last_bytes, bytes_moved) != bytes_moved;
  checks = waiting && !moved ? checks + 1 : 0;
  return checks;
}

void Stream::check_deadlines() {
  const auto self = shared_from_this();
  if (!opened_) {
    fail({Kind::kTimedOut,
          "did not finish a handshake in " + format_duration(options_.handshake_timeout)});
    return;
  }
  const bool idle = input_stall_.last_bytes == wire_->bytes_received() &&
                    output_stall_.last_bytes == wire_->bytes_sent();
  const bool reading = reader_.mid_frame() && wants_frames();
  const bool writing = queued_bytes() != 0;
  if (input_stall_.check(reading, wire_->bytes_received()) >= kChecksPerStall) {
    fail({Kind::kTimedOut,
          "left a frame unfinished for " + format_duration(options_.stall_timeout)});
  } else if (output_stall_.check(writing, wire_->bytes_sent()) >= kChecksPerStall) {
    fail({Kind::kTimedOut, "read nothing for " + format_duration(options_.stall_timeout)});
  } else if (reading || writing || !idle) {
    deadline_timer_.start_after(options_.stall_timeout / kChecksPerStall);
  } else {
    if (reader_.release_memory()) resize_buffer(0);
    sender_->release_memory();
  }
}

void Stream::fail(CloseReason reason) {
  const auto handlers = handlers_;
  release();
  reason.message = (peer_name_.empty() ? peer_.to_string() : peer_name_) + " " + reason.message;
  if (handlers->on_close) handlers->on_close(reason);
}

void Stream::release() {
  turn_timer_.cancel();
  deadline_timer_.cancel();
  if (wire_) wire_->leave_loop();
  wire_.reset();
  sender_.reset();
  handlers_.reset();
  enrolment_.reset();
}

}  // namespace farheap::transport
