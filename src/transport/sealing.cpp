#include "transport/sealing.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace farheap::transport {

void Sealer::seal(std::string_view message, char* train) {
  // At a million messages a second, the counter lasts for eight years.
  FARHEAP_CHECK(message.size() <= kMaxReplyBytes && next_counter_ < kCounterLimit);
  PacketHeader header{.channel = channel_,
                      .counter = next_counter_++,
                      .count = static_cast<std::uint8_t>(fragment_count(message.size()))};
  char* sealed = train + kHeaderBytes;
  cipher_.seal(header.counter, message, sealed);
  // Spreading the fragments from the last one back leaves a gap for each header.
  for (std::size_t i = header.count - 1; i > 0; --i) {
    const std::size_t offset = i * kFragmentBytes;
    char* packet = train + (i * kPacketBytes);
    std::memmove(packet + kHeaderBytes, sealed + offset,
                 std::min(kFragmentBytes, message.size() + kTagBytes - offset));
    header.index = static_cast<std::uint8_t>(i);
    header.write(packet);
  }
  header.index = 0;
  header.write(train);
}

std::optional<std::string_view> Opener::open(std::uint64_t counter, std::span<char> sealed) {
  if (!window_.is_fresh(counter) || !cipher_.open(counter, sealed)) return std::nullopt;
  window_.accept(counter);
  return std::string_view(sealed.data(), sealed.size() - kTagBytes);
}

}  // namespace farheap::transport
