// A plain socket on loopback, for playing a peer that breaks the rules.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <string>

#include "base/system_error.hpp"
#include "transport/endpoint.hpp"
#include "transport/tls_session.hpp"

namespace farheap::transport {

/// Adds one record to the session's output.
inline void seal_record(TlsSession& tls, std::string_view text) {
  std::string record(text.size() + RecordSealer::kMostAddedBytes, '\0');
  const auto whole = [&](std::size_t) { return text; };
  tls.output().append(record.data(), tls.sealer()->seal(text.size(), whole, record.data()));
}

class RawPeer {
 public:
  explicit RawPeer(const Endpoint& address, int type = SOCK_STREAM)
      : socket_(socket(address.family(), type | SOCK_CLOEXEC, 0)) {
    if (connect(socket_.get(), address.address(), address.address_length()) != 0)
      throw_errno("connect");
  }

  void send(std::string_view bytes) {
    ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  /// What has arrived, waiting for at most this long.
  std::string receive(int timeout_ms = 0) {
    pollfd wanted{.fd = socket_.get(), .events = POLLIN};
    if (poll(&wanted, 1, timeout_ms) != 1) return {};
    std::array<char, 4096> buffer{};
    const ssize_t count = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    closed_ = count <= 0;
    return {buffer.data(), closed_ ? 0 : static_cast<std::size_t>(count)};
  }

  bool is_closed() {
    while (!receive().empty()) {
    }
    return closed_;
  }

  /// Moves one flight each way, and says whether the handshake has ended, well or badly.
  bool step_handshake(TlsSession& tls, int timeout_ms = 0) {
    std::string plain(2 * TlsSession::kRecordBytes, '\0');
    tls.decrypt(receive(timeout_ms), plain);
    send(std::exchange(tls.output(), {}));
    return tls.is_established() || tls.failure() || closed_;
  }

  void send_sealed(TlsSession& tls, std::string_view plain) {
    seal_record(tls, plain);
    send(std::exchange(tls.output(), {}));
  }

 private:
  FileDescriptor socket_;
  bool closed_ = false;
};

}  // namespace farheap::transport
