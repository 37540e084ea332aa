#include "transport/wire.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/uncancellable.hpp"
#include "base/units.hpp"
#include "transport/socket.hpp"

namespace farheap::transport {
namespace {

/// What injected delay may hold in each direction, in place of TCP's window.
constexpr std::size_t kMaxDelayedBytes = 4 * kMiB;
constexpr Duration kBlockedPollInterval = std::chrono::milliseconds(10);

bool is_transient(int error) { return error == EAGAIN || error == EINTR; }

}  // namespace

void Wire::Backlog::add(std::string_view more, Instant due) {
  if (more.empty()) return;
  chunks.push_back({due, std::string(more)});
  bytes += more.size();
}

std::string_view Wire::Backlog::ready() const {
  if (chunks.empty() || chunks.front().due > Clock::now()) return {};
  return std::string_view(chunks.front().bytes).substr(offset);
}

void Wire::Backlog::consume(std::size_t count) {
  bytes -= count;
  offset += count;
  if (count != 0 && offset == chunks.front().bytes.size()) {
    chunks.pop_front();
    offset = 0;
  }
}

Wire::Wire(EventLoop& loop, FileDescriptor socket, const std::function<void(bool)>& on_ready)
    : socket_(std::move(socket)),
      fault_timer_(std::in_place, loop, [on_ready] { on_ready(true); }) {
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  prefer_bbr(socket_);
  // An idle connection to a host that has vanished ends within about a minute. The kernel sends all
  // probes that are due within two seconds in one go, which stops the core, so their times differ.
  set_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, 30 - (socket_.get() % 19));
  set_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(socket_, IPPROTO_TCP, TCP_KEEPCNT, 3);
  watcher_.emplace(loop, socket_.get(), [this, on_ready](Watcher::Events events) {
    if (events.writable) kernel_full_ = false;
    on_ready(events.readable);
  });
}

Wire::~Wire() {
  // A last word, such as a refusal, goes out early rather than not at all.
  for (auto& chunk : outbound_.chunks) chunk.due = {};
  push();
  leave_loop();
  faults_.close(std::move(socket_));
}

void Wire::inject(LinkFaults faults) {
  faults_ = std::move(faults);
  is_injected_ = true;
}

void Wire::leave_loop() {
  watcher_.reset();
  fault_timer_.reset();
}

std::string_view Wire::receive(std::span<char> buffer) {
  if (ending_) return {};
  const Uncancellable uncancellable;
  const ssize_t count = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (count > 0) {
    bytes_received_ += count;
    return {buffer.data(), static_cast<std::size_t>(count)};
  }
  // A failed send takes the socket's error with it.
  if (count == 0 || !is_transient(errno)) ending_ = count == 0 ? send_error_.load() : errno;
  return {};
}

std::string_view Wire::read(std::span<char> buffer) {
  faults_.refresh();
  if (!faults_.impairs_inbound() && inbound_.chunks.empty()) return receive(buffer);
  if (faults_.inbound().blocked) return {};
  if (inbound_.bytes < kMaxDelayedBytes) {
    inbound_.add(receive(buffer), Clock::now() + faults_.draw_stream_delay(faults_.inbound()));
  }
  const std::size_t count = inbound_.ready().copy(buffer.data(), buffer.size());
  inbound_.consume(count);
  return {buffer.data(), count};
}

std::size_t Wire::send(std::string_view bytes) {
  const Uncancellable uncancellable;
  const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count < 0 && !is_transient(errno)) {
    // Reading reports the end, after whatever the peer said last.
    if (send_error_ == 0) send_error_ = errno;
    return bytes.size();
  }
  const auto sent = static_cast<std::size_t>(std::max<ssize_t>(count, 0));
  bytes_sent_ += sent;
  kernel_full_ = sent < bytes.size();
  return sent;
}

bool Wire::output_blocked() const {
  return faults_.outbound().blocked || (!established_ && faults_.inbound().blocked);
}

void Wire::write(std::string_view bytes) {
  if (bytes.empty()) return;
  if (faults_.refresh() || !outbound_.chunks.empty()) {
    outbound_.add(bytes, Clock::now() + faults_.draw_stream_delay(faults_.outbound()));
    push();
  } else {
    outbound_.add(bytes.substr(send(bytes)), {});
  }
}

void Wire::push() {
  if (outbound_.chunks.empty() || (faults_.refresh() && output_blocked())) return;
  while (!kernel_full_) {
    const std::string_view bytes = outbound_.ready();
    if (bytes.empty()) return;
    outbound_.consume(send(bytes));
  }
}

void Wire::limit_probe_interval(std::chrono::milliseconds most) const {
  transport::limit_probe_interval(socket_, most);
}

std::size_t Wire::unacknowledged_bytes() const {
  int bytes = 0;
  return ::ioctl(socket_.get(), SIOCOUTQ, &bytes) == 0 ? static_cast<std::size_t>(bytes) : 0;
}

std::uint16_t Wire::local_port() const {
  sockaddr_in6 storage{};
  auto* local = reinterpret_cast<sockaddr*>(&storage);
  socklen_t length = sizeof storage;
  return ::getsockname(socket_.get(), local, &length) == 0 ? Endpoint(local, length).port() : 0;
}

std::uint32_t Wire::segment_bytes() const {
  std::uint32_t bytes = 0;
  socklen_t length = sizeof bytes;
  return ::getsockopt(socket_.get(), IPPROTO_TCP, TCP_MAXSEG, &bytes, &length) == 0 ? bytes : 0;
}

bool Wire::has_room() const { return !kernel_full_ && outbound_.bytes < kMaxDelayedBytes; }

void Wire::await(bool reading) {
  const bool input_blocked = faults_.inbound().blocked;
  watcher_->watch(
      {.readable = reading && !input_blocked && !ending_ && inbound_.bytes < kMaxDelayedBytes,
       .writable = kernel_full_});
  if (!is_injected_) return;

  Instant due = Instant::max();
  if (reading && !input_blocked && !inbound_.chunks.empty()) due = inbound_.chunks.front().due;
  if (!kernel_full_ && !output_blocked() && !outbound_.chunks.empty()) {
    due = std::min(due, outbound_.chunks.front().due);
  }
  if (input_blocked || output_blocked()) due = std::min(due, Clock::now() + kBlockedPollInterval);
  if (due != Instant::max()) fault_timer_->start_at(due);
}

}  // namespace farheap::transport
