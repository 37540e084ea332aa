#include "transport/reassembler.hpp"

#include <algorithm>
#include <string_view>

namespace farheap::transport {
namespace {

std::span<char> packet_at(std::span<char> packets, std::size_t stride, std::size_t index) {
  const std::size_t offset = std::min(index * stride, packets.size());
  return packets.subspan(offset, std::min(stride, packets.size() - offset));
}

/// The length of the first packet. The kernel would say, but only in a dearer system call. Each
/// packet begins with the channel's random ID, which ciphertext matches once in 2^64 places.
std::size_t stride_of(std::span<const char> packets, ChannelId channel) {
  const std::span first = packets.first(std::min(packets.size(), kPacketBytes));
  const auto header = PacketHeader::parse(first);
  if (!header || header->index + 1 < header->count) return first.size();
  const std::string_view start =
      std::string_view(packets.data(), packets.size()).substr(0, kPacketBytes + sizeof channel);
  const std::string_view id(reinterpret_cast<const char*>(&channel), sizeof channel);
  return std::min(start.find(id, kHeaderBytes + 1), first.size());
}

bool starts_with_whole_message(std::span<char> packets, std::size_t stride, PacketHeader expected) {
  if (expected.index != 0) return false;
  while (++expected.index < expected.count) {
    if (PacketHeader::parse(packet_at(packets, stride, expected.index)) != expected) return false;
  }
  return true;
}

/// Closes the gaps that the headers leave between the fragments.
std::span<char> join_in_place(std::span<char> packets, std::size_t stride, std::size_t count) {
  std::size_t end = packet_at(packets, stride, 0).size();
  for (std::size_t i = 1; i < count; ++i) {
    const auto fragment = packet_at(packets, stride, i).subspan(kHeaderBytes);
    std::memmove(packets.data() + end, fragment.data(), fragment.size());
    end += fragment.size();
  }
  return packets.subspan(kHeaderBytes, end - kHeaderBytes);
}

}  // namespace

std::size_t Reassembler::add(std::span<char> packets, OnMessage on_message) {
  const std::size_t stride = stride_of(packets, channel_);
  std::size_t messages = 0;
  while (!packets.empty()) {
    const auto packet = packet_at(packets, stride, 0);
    const auto header = PacketHeader::parse(packet);
    std::size_t used = 1;
    if (header && header->channel == channel_ && opener_.is_fresh(header->counter)) {
      std::span<char> sealed;
      if (starts_with_whole_message(packets, stride, *header)) {
        used = header->count;
        sealed = join_in_place(packets, stride, used);
      } else {
        sealed = store(*header, packet.subspan(kHeaderBytes));
      }
      if (const auto message = opener_.open(header->counter, sealed)) {
        ++messages;
        on_message(*message);
      }
    }
    packets = packets.subspan(std::min(used * stride, packets.size()));
  }
  return messages;
}

Reassembler::Slot& Reassembler::slot_for(const PacketHeader& header) {
  for (Slot& slot : slots_) {
    if (slot.last_used != 0 && slot.counter == header.counter && slot.count == header.count)
      return slot;
  }
  auto quietest = std::ranges::min_element(slots_, {}, &Slot::last_used);
  if (slots_.size() < kSlots && (slots_.empty() || quietest->last_used != 0)) {
    quietest = slots_.emplace(slots_.end());
  }
  quietest->counter = header.counter;
  quietest->count = header.count;
  quietest->present.reset();
  quietest->bytes.resize(std::max(quietest->bytes.size(), header.count * kFragmentBytes));
  return *quietest;
}

std::span<char> Reassembler::store(const PacketHeader& header, std::span<const char> fragment) {
  Slot& slot = slot_for(header);
  const std::size_t offset = header.index * kFragmentBytes;
  std::memcpy(slot.bytes.data() + offset, fragment.data(), fragment.size());
  if (header.index + 1 == header.count) slot.length = offset + fragment.size();
  slot.present.set(header.index);
  const bool complete = slot.present.count() == slot.count;
  slot.last_used = complete ? 0 : ++uses_;
  return {slot.bytes.data(), complete ? slot.length : 0};
}

}  // namespace farheap::transport
