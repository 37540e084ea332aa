#include "transport/connection.hpp"

#include "transport/stream.hpp"

namespace farheap::transport {

std::unique_ptr<Connection> Connection::connect(EventLoop& loop, const Endpoint& peer,
                                                const Credentials& credentials, Handlers handlers,
                                                const StreamOptions& options) {
  auto stream =
      std::make_shared<Stream>(loop, peer, TlsSession::Role::kClient, credentials, options);
  stream->set_handlers(std::move(handlers));
  stream->connect();
  return std::make_unique<Connection>(std::move(stream));
}

std::unique_ptr<Connection> Connection::connect(EventLoop& loop, const Address& peer,
                                                const Credentials& credentials, Handlers handlers,
                                                const StreamOptions& options) {
  auto stream =
      std::make_shared<Stream>(loop, Endpoint(), TlsSession::Role::kClient, credentials, options);
  stream->set_handlers(std::move(handlers));
  stream->look_up_and_connect(peer);
  return std::make_unique<Connection>(std::move(stream));
}

Connection::Connection(std::shared_ptr<Stream> stream) : stream_(std::move(stream)) {}

Connection::~Connection() { stream_->close(); }

void Connection::set_handlers(Handlers handlers) { stream_->set_handlers(std::move(handlers)); }

void Connection::send(std::string frame) {
  const SharedBytes whole = SharedBytes::from(std::move(frame));
  stream_->send({&whole, 1});
}

void Connection::send(std::span<const SharedBytes> parts) { stream_->send(parts); }

void Connection::flush() { stream_->flush(); }

std::uint64_t Connection::received_bytes() const { return stream_->received_bytes(); }

std::size_t Connection::unacknowledged_bytes() const { return stream_->unacknowledged_bytes(); }

std::uint64_t Connection::sent_bytes() const { return stream_->sent_bytes(); }

bool Connection::release_buffer() { return stream_->release_buffer(); }

std::size_t Connection::queued_bytes() const { return stream_->queued_bytes(); }

void Connection::pause_reading(bool paused) { stream_->pause_reading(paused); }

bool Connection::is_open() const { return stream_->is_open(); }

Release Connection::peer_release() const { return stream_->tls().peer_release(); }

const Identity& Connection::identity() const { return stream_->tls().identity(); }

void Connection::keep_its_key() { stream_->keep_its_key(); }

const std::string& Connection::client_name() const { return stream_->tls().client_name(); }

const Endpoint& Connection::peer() const { return stream_->peer(); }

std::uint16_t Connection::local_port() const { return stream_->local_port(); }

std::uint32_t Connection::segment_bytes() const { return stream_->segment_bytes(); }

void Connection::export_secret(std::string_view context, std::span<unsigned char> secret) const {
  stream_->tls().export_secret(context, secret);
}

}  // namespace farheap::transport
