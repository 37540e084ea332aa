#include "transport/datagram_client.hpp"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <utility>

#include "base/check.hpp"
#include "base/system_error.hpp"
#include "base/uncancellable.hpp"
#include "transport/reassembler.hpp"
#include "transport/socket.hpp"

namespace farheap::transport {
namespace {

constexpr std::size_t kSlots = ReceiveBuffer::kSlots;
constexpr int kSocketBufferBytes = 1 << 20;
constexpr std::size_t kCacheLineBytes = 64;

/// Both fill the buffer's first slots, and return the kernel's count of them.
int receive_one(int socket, const ReceiveBuffer& buffer, std::span<std::size_t> lengths) {
  const Uncancellable uncancellable;
  const ssize_t length = recv(socket, buffer.slot(0), ReceiveBuffer::kSlotBytes, 0);
  if (length < 0) return -1;
  lengths[0] = static_cast<std::size_t>(length);
  return 1;
}

int receive_several(int socket, const ReceiveBuffer& buffer, std::span<std::size_t> lengths) {
  std::array<iovec, kSlots> slots;
  std::array<mmsghdr, kSlots> received;
  for (std::size_t i = 0; i < kSlots; ++i) {
    slots[i] = {buffer.slot(i), ReceiveBuffer::kSlotBytes};
    received[i].msg_hdr = {.msg_iov = &slots[i], .msg_iovlen = 1};
  }
  const Uncancellable uncancellable;
  const int count = recvmmsg(socket, received.data(), kSlots, 0, nullptr);
  for (int i = 0; i < count; ++i) lengths[i] = received[i].msg_len;
  return count;
}

}  // namespace

/// What siblings share.
struct DatagramClient::Channel {
  Channel(const Endpoint& address, const ChannelKeys& secrets) : server(address), keys(secrets) {}

  const Endpoint server;
  const ChannelKeys keys;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> requests{0};
};

struct DatagramClient::Halves {
  explicit Halves(const ChannelKeys& keys)
      : sealer(keys.id, keys.request_key), reassembler(keys.id, keys.reply_key) {}

  void note_error() {
    if (errno == ECONNREFUSED) refusals.fetch_add(1, std::memory_order_relaxed);
  }

  alignas(kCacheLineBytes) Sealer sealer;
  alignas(kCacheLineBytes) Reassembler reassembler;
  bool came_in_pieces = false;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> refusals{0};
  std::size_t buffer_bytes = 0;
};

DatagramClient::DatagramClient(const Endpoint& server, const ChannelKeys& keys)
    : DatagramClient(std::make_shared<Channel>(server, keys)) {}

DatagramClient::DatagramClient(std::shared_ptr<Channel> channel)
    : channel_(std::move(channel)), socket_(open_socket(channel_->server, SOCK_DGRAM)) {
  const Uncancellable uncancellable;
  const Endpoint& server = channel_->server;
  if (!socket_ || connect(socket_.get(), server.address(), server.address_length()) != 0) {
    const int error = errno;
    throw_errno<Unavailable>("cannot make a socket for " + server.to_string(), error);
  }
  halves_ = std::make_unique<Halves>(channel_->keys);
  halves_->buffer_bytes = grow_buffers(socket_, kSocketBufferBytes);
  set_option(socket_, SOL_UDP, UDP_GRO, 1);
}

DatagramClient::~DatagramClient() = default;

std::unique_ptr<DatagramClient> DatagramClient::open_sibling() const {
  return std::unique_ptr<DatagramClient>(new DatagramClient(channel_));
}

bool DatagramClient::send(std::string_view request) {
  FARHEAP_CHECK(request.size() <= kMaxRequestBytes);
  std::array<char, kPacketBytes> packet;
  halves_->sealer.seal_as(channel_->requests.fetch_add(1, std::memory_order_relaxed), request,
                          packet.data());
  halves_->reassembler.prefetch();
  const Uncancellable uncancellable;
  if (::send(socket_.get(), packet.data(), train_bytes(request.size()), 0) >= 0) return true;
  halves_->note_error();
  return false;
}

std::size_t DatagramClient::receive(ReceiveBuffer& buffer,
                                    absl::FunctionRef<void(std::string_view)> on_reply,
                                    bool expects_several) {
  std::array<std::size_t, kSlots> lengths{};
  const int count = expects_several || halves_->came_in_pieces
                        ? receive_several(socket_.get(), buffer, lengths)
                        : receive_one(socket_.get(), buffer, lengths);
  if (count < 0) halves_->note_error();
  std::size_t replies = 0;
  for (int i = 0; i < count; ++i)
    replies += halves_->reassembler.add({buffer.slot(i), lengths[i]}, on_reply);
  if (count > 0) halves_->came_in_pieces = replies < static_cast<std::size_t>(count);
  return replies;
}

void DatagramClient::list_state(PrefetchList& list) const {
  list.add(*this);
  list.add(*halves_);
  list.add(channel_->requests);
  list.add(halves_->sealer.key_schedule(), 6 * kCacheLineBytes);
}

std::uint64_t DatagramClient::refusals() const {
  return halves_->refusals.load(std::memory_order_relaxed);
}

// The kernel charges a lone packet about twice its length.
std::size_t DatagramClient::receive_capacity_bytes() const { return halves_->buffer_bytes / 2; }

}  // namespace farheap::transport
