#include "transport/listener.hpp"

#include <sys/socket.h>

#include <cerrno>
#include <list>

#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"
#include "transport/socket.hpp"
#include "transport/stream.hpp"

namespace farheap::transport {
namespace {

constexpr int kAcceptsPerTurn = 4;
/// A crowd of real clients waits in the kernel's backlog instead of pushing each other out.
constexpr Duration kHandshakeGrace = std::chrono::seconds(1);
constexpr Duration kAcceptPause = std::chrono::milliseconds(20);

}  // namespace

class Listener::Acceptor {
 public:
  Acceptor(EventLoop& loop, const Endpoint& address, Credentials secret, OnAccept on_accept,
           ListenerOptions options)
      : loop_(loop),
        secret_(std::move(secret)),
        on_accept_(std::move(on_accept)),
        options_(std::move(options)),
        socket_(listen_at(address, {.shares_port = options_.share_port})),
        endpoint_(endpoint_of(socket_)),
        watcher_(loop, socket_.get(), [this](Watcher::Events) { accept_some(); }),
        resume_timer_(loop, [this] { watcher_.watch({.readable = true}); }) {}

  const Endpoint& endpoint() const { return endpoint_; }

 private:
  struct Handshake {
    Instant started;
    std::unique_ptr<Connection> connection;
    std::shared_ptr<void> memory;
  };

  void accept_some() {
    for (int i = 0; i < kAcceptsPerTurn; ++i) {
      std::shared_ptr<void> memory;
      const bool full = handshakes_.size() >= options_.max_handshakes ||
                        (options_.reserve_handshake && !(memory = options_.reserve_handshake()));
      if (full &&
          (handshakes_.empty() || Clock::now() - handshakes_.front().started < kHandshakeGrace)) {
        pause();
        return;
      }
      sockaddr_in6 storage{};
      auto* peer = reinterpret_cast<sockaddr*>(&storage);
      socklen_t length = sizeof storage;
      const Uncancellable uncancellable;
      FileDescriptor socket(accept4(socket_.get(), peer, &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket) {
        // Out of descriptors or memory, the socket stays readable, and retrying would spin.
        if (errno != EAGAIN && errno != ECONNABORTED) pause();
        return;
      }
      if (full) {
        memory = handshakes_.front().memory;
        handshakes_.pop_front();
      }
      start_handshake(std::move(socket), {peer, length}, std::move(memory));
      if (options_.between_steps) options_.between_steps();
    }
  }

  void pause() {
    watcher_.watch({});
    resume_timer_.start_after(kAcceptPause);
  }

  void start_handshake(FileDescriptor socket, const Endpoint& peer, std::shared_ptr<void> memory) {
    auto stream =
        std::make_shared<Stream>(loop_, peer, TlsSession::Role::kServer, secret_, options_.stream);
    if (options_.keyring != nullptr) stream->accept_keys(options_.keyring->keys());
    stream->accept(std::move(socket), *options_.faults);
    const auto entry = handshakes_.insert(
        handshakes_.end(), {Clock::now(), std::make_unique<Connection>(stream), std::move(memory)});
    // Each callback is copied first, because it may destroy the listener.
    stream->set_handlers(
        {.on_open = [this, entry, &opened = *stream] { hand_over(entry, opened); },
         .on_frame = [this, entry, &asker = *stream](
                         std::string_view request) { answer_about_keys(entry, asker, request); },
         .on_close =
             [this, entry](const CloseReason& reason) {
               handshakes_.erase(entry);
               if (const auto on_refused = options_.on_refused) on_refused(reason);
             },
         .between_steps = options_.between_steps});
  }

  void hand_over(std::list<Handshake>::iterator entry, Stream& stream) {
    // An operator who asks about keys stays among the handshakes, whose number is bounded.
    if (stream.tls().asks_about_keys() && stream.tls().identity().is_pool()) return;
    auto connection = std::move(entry->connection);
    handshakes_.erase(entry);
    if (stream.tls().asks_about_keys()) return;
    if (options_.keyring != nullptr && !stream.enrol(*options_.keyring)) return;
    connection->set_handlers({});
    const OnAccept on_accept = on_accept_;
    on_accept(std::move(connection));
  }

  void answer_about_keys(std::list<Handshake>::iterator entry, const Stream& stream,
                         std::string_view request) {
    if (options_.keyring->keys()->accepts({}, stream.tls().client_key().fingerprint())) {
      entry->connection->send(options_.keyring->answer(request).to_text());
    } else {
      handshakes_.erase(entry);
    }
  }

  EventLoop& loop_;
  const Credentials secret_;
  const OnAccept on_accept_;
  const ListenerOptions options_;
  FileDescriptor socket_;
  Endpoint endpoint_;
  Watcher watcher_;
  Timer resume_timer_;
  std::list<Handshake> handshakes_;  ///< Oldest first.
};

Listener::Listener(EventLoop& loop, const Endpoint& address, const Credentials& pool_secret,
                   OnAccept on_accept, ListenerOptions options) {
  if (!pool_secret.identity.is_pool()) {
    throw InvalidArgument("a server or coordinator needs the pool secret, but this key is tenant " +
                          pool_secret.identity.tenant + "'s");
  }
  acceptor_ = std::make_unique<Acceptor>(loop, address, pool_secret, std::move(on_accept),
                                         std::move(options));
}

Listener::~Listener() = default;

const Endpoint& Listener::endpoint() const { return acceptor_->endpoint(); }

}  // namespace farheap::transport
