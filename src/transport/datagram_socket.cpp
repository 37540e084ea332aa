#include "transport/datagram_socket.hpp"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "base/system_error.hpp"
#include "base/uncancellable.hpp"
#include "transport/packet.hpp"
#include "transport/socket.hpp"

namespace farheap::transport {
namespace {

/// More than a packet, so that a longer datagram shows as too long instead of being cut to fit.
constexpr std::size_t kRequestSlotBytes = 1536;
constexpr int kServerBufferBytes = 4 << 20;

FileDescriptor open_datagram_socket(const Endpoint& address) {
  FileDescriptor socket = open_socket(address, SOCK_DGRAM);
  if (!socket) throw_errno<InvalidArgument>("cannot make a datagram socket");
  return socket;
}

template <class Value>
void append_control(msghdr& message, int level, int type, const Value& value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof value);
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

/// As sendmmsg(). The kernel takes a tenth less time over a lone packet in a plainer call.
int send_messages(int socket, std::span<mmsghdr> messages) {
  const Uncancellable uncancellable;
  if (messages.size() > 1) return sendmmsg(socket, messages.data(), messages.size(), 0);
  const msghdr& only = messages.front().msg_hdr;
  const ssize_t sent = only.msg_controllen != 0
                           ? sendmsg(socket, &only, 0)
                           : sendto(socket, only.msg_iov->iov_base, only.msg_iov->iov_len, 0,
                                    static_cast<const sockaddr*>(only.msg_name), only.msg_namelen);
  return sent < 0 ? -1 : 1;
}

}  // namespace

DatagramSocket::DatagramSocket(const Endpoint& address)
    : socket_(open_datagram_socket(address)),
      endpoint_(bind_socket(socket_, address)),
      wildcard_(address.is_wildcard()),
      wants_control_(wildcard_),
      buffers_(kBatch * kRequestSlotBytes, Mapping::Pages::kSmall) {
  grow_buffers(socket_, kServerBufferBytes);
  // A packet that may be fragmented needs an IP id, from a counter that all cores share.
  set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (wildcard_ && address.family() == AF_INET) set_option(socket_, IPPROTO_IP, IP_PKTINFO, 1);
  if (wildcard_ && address.family() == AF_INET6)
    set_option(socket_, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
}

void DatagramSocket::stamp_arrivals() {
  set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  wants_control_ = true;
}

void DatagramSocket::prepare_to_receive(std::size_t index) {
  Envelope& envelope = envelopes_[index];
  envelope.bytes = {buffers_.data() + (index * kRequestSlotBytes), kRequestSlotBytes};
  received_[index].msg_hdr = {.msg_name = &envelope.peer,
                              .msg_namelen = sizeof envelope.peer,
                              .msg_iov = &envelope.bytes,
                              .msg_iovlen = 1,
                              .msg_control = envelope.control.data(),
                              .msg_controllen = envelope.control.size()};
}

std::size_t DatagramSocket::receive(std::size_t most) {
  for (std::size_t i = 0; i < received_count_; ++i) prepare_to_receive(i);
  if (most == 1 && !wants_control_) return received_count_ = try_receive_plainly() ? 1 : 0;
  const Uncancellable uncancellable;
  received_count_ = std::max(recvmmsg(socket_.get(), received_.data(), most, 0, nullptr), 0);
  return received_count_;
}

bool DatagramSocket::try_receive_plainly() {
  msghdr& message = received_[0].msg_hdr;
  const Uncancellable uncancellable;
  const ssize_t length = recvfrom(socket_.get(), buffers_.data(), kRequestSlotBytes, 0,
                                  static_cast<sockaddr*>(message.msg_name), &message.msg_namelen);
  if (length < 0) return false;
  received_[0].msg_len = static_cast<unsigned>(length);
  message.msg_controllen = 0;
  return true;
}

std::span<char> DatagramSocket::packet(std::size_t index) const {
  return {buffers_.data() + (index * kRequestSlotBytes), received_[index].msg_len};
}

ReturnPath DatagramSocket::path(std::size_t index) {
  msghdr message = received_[index].msg_hdr;
  ReturnPath path{.socket = this,
                  .client = {static_cast<const sockaddr*>(message.msg_name), message.msg_namelen}};
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_SOCKET) {
      timespec stamp{};
      std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
      path.arrived += std::chrono::seconds(stamp.tv_sec) + std::chrono::nanoseconds(stamp.tv_nsec);
    } else if (control->cmsg_level == IPPROTO_IP) {
      std::memcpy(&path.local, CMSG_DATA(control) + offsetof(in_pktinfo, ipi_spec_dst),
                  sizeof(in_addr));
    } else {
      std::memcpy(&path.local, CMSG_DATA(control) + offsetof(in6_pktinfo, ipi6_addr),
                  sizeof(in6_addr));
    }
  }
  return path;
}

msghdr DatagramSocket::address_train(PacketQueue::Entry& train, Envelope& envelope) const {
  envelope.bytes = {train.buffer.data(), train.length};
  envelope.control = {};
  msghdr message{.msg_name = const_cast<sockaddr*>(train.path.client.address()),
                 .msg_namelen = train.path.client.address_length(),
                 .msg_iov = &envelope.bytes,
                 .msg_iovlen = 1,
                 .msg_control = envelope.control.data()};
  if (wildcard_ && endpoint_.family() == AF_INET) {
    in_pktinfo source{};
    std::memcpy(&source.ipi_spec_dst, &train.path.local, sizeof(in_addr));
    append_control(message, IPPROTO_IP, IP_PKTINFO, source);
  } else if (wildcard_) {
    append_control(message, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = train.path.local});
  }
  if (train.length > kPacketBytes) {
    append_control(message, SOL_UDP, UDP_SEGMENT, std::uint16_t{kPacketBytes});
  }
  return message;
}

/// For a route that cannot segment: one with a smaller MTU, IPsec, or no checksum offload.
bool DatagramSocket::send_one_by_one(PacketQueue::Entry& train) const {
  const Uncancellable uncancellable;
  Envelope envelope;
  msghdr message = address_train(train, envelope);
  message.msg_controllen -= CMSG_SPACE(sizeof(std::uint16_t));
  for (std::size_t offset = 0; offset < train.length; offset += kPacketBytes) {
    envelope.bytes = {train.buffer.data() + offset, std::min(kPacketBytes, train.length - offset)};
    if (sendmsg(socket_.get(), &message, 0) < 0) return false;
  }
  return true;
}

std::size_t DatagramSocket::send(std::span<PacketQueue::Entry> trains) {
  std::array<Envelope, kBatch> envelopes;
  std::array<mmsghdr, kBatch> messages;
  for (std::size_t i = 0; i < trains.size(); ++i)
    messages[i].msg_hdr = address_train(trains[i], envelopes[i]);
  std::size_t refused = 0;
  for (std::size_t next = 0; next < trains.size();) {
    const int sent =
        send_messages(socket_.get(), std::span(messages).first(trains.size()).subspan(next));
    if (sent > 0) {
      next += sent;
      continue;
    }
    if (errno == EMSGSIZE && !may_fragment_.exchange(true)) {
      set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
      continue;
    }
    PacketQueue::Entry& train = trains[next++];
    const bool cannot_segment =
        train.length > kPacketBytes && (errno == EIO || errno == EINVAL || errno == EMSGSIZE);
    if (!cannot_segment || !send_one_by_one(train)) ++refused;
  }
  return refused;
}

}  // namespace farheap::transport
