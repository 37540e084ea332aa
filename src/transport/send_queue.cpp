#include "transport/send_queue.hpp"

namespace farheap::transport {

void SendQueue::push_frame(std::span<const SharedBytes> parts) {
  Piece& first = pieces_.emplace_back(Piece{.length_left = sizeof(FrameLength)});
  for (const SharedBytes& part : parts) {
    first.length += static_cast<FrameLength>(part.bytes.size());
    if (first.part.bytes.empty()) {
      first.part = part;
    } else if (!part.bytes.empty()) {
      pieces_.push_back({.part = part});
    }
  }
  bytes_ += sizeof(FrameLength) + first.length;
}

std::string_view SendQueue::pop(std::span<char> scratch) {
  std::size_t filled = 0;
  while (filled < scratch.size() && !pieces_.empty()) {
    Piece& piece = pieces_.front();
    std::string_view& rest = piece.part.bytes;
    if (filled == 0 && piece.length_left == 0 && rest.size() > scratch.size()) {
      const std::string_view run = rest.substr(0, scratch.size());
      rest.remove_prefix(run.size());
      bytes_ -= run.size();
      return run;
    }
    const std::string_view length(reinterpret_cast<const char*>(&piece.length),
                                  sizeof piece.length);
    std::size_t count = length.copy(scratch.data() + filled, scratch.size() - filled,
                                    length.size() - piece.length_left);
    piece.length_left -= count;
    filled += count;

    count = rest.copy(scratch.data() + filled, scratch.size() - filled);
    rest.remove_prefix(count);
    filled += count;
    if (piece.length_left == 0 && rest.empty()) pieces_.pop_front();
  }
  bytes_ -= filled;
  return {scratch.data(), filled};
}

}  // namespace farheap::transport
