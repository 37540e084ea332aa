#include "transport/send_queue.hpp"

#include <algorithm>

#include "base/prefetch_to_l2.hpp"

namespace farheap::transport {
namespace {

/// In steps of this size, copying one overlaps the loading of the next two.
constexpr std::size_t kPopBytes = 1536;
constexpr std::size_t kLeadBytes = 3 * kPopBytes;

}  // namespace

void SendQueue::push_frame(std::span<const SharedBytes> parts) {
  const std::size_t first = pieces_.size();
  pieces_.push_back(
      {.part = parts.empty() ? SharedBytes{} : parts.front(), .length_left = sizeof(FrameLength)});
  std::size_t length = pieces_.back().part.bytes.size();
  for (const SharedBytes& part : parts.subspan(parts.empty() ? 0 : 1)) {
    pieces_.emplace_back().part = part;
    length += part.bytes.size();
  }
  pieces_[first].length = static_cast<FrameLength>(length);
  bytes_ += sizeof(FrameLength) + length;
}

void SendQueue::prefetch_ahead() {
  while (lead_.bytes < kLeadBytes) {
    if (lead_.rest_of_piece.empty()) {
      if (lead_.next_piece == pieces_.size()) return;
      lead_.rest_of_piece = pieces_[lead_.next_piece++].part.bytes;
      continue;
    }
    const std::string_view next = lead_.rest_of_piece.substr(0, kLeadBytes - lead_.bytes);
    prefetch_to_l2(next.data(), next.size());
    lead_.rest_of_piece.remove_prefix(next.size());
    lead_.bytes += next.size();
  }
}

std::string_view SendQueue::pop(std::size_t most_bytes) {
  prefetch_ahead();
  Piece& piece = pieces_[spent_];
  std::string_view taken;
  if (piece.length_left != 0) {
    const std::string_view length(reinterpret_cast<const char*>(&piece.length),
                                  sizeof piece.length);
    taken = length.substr(length.size() - piece.length_left, most_bytes);
    piece.length_left -= taken.size();
  } else {
    taken = piece.part.bytes.substr(0, std::min(most_bytes, kPopBytes));
    lead_.bytes -= taken.size();
    piece.part.bytes.remove_prefix(taken.size());
  }
  bytes_ -= taken.size();
  while (spent_ < pieces_.size() && pieces_[spent_].length_left == 0 &&
         pieces_[spent_].part.bytes.empty()) {
    ++spent_;
  }
  return taken;
}

void SendQueue::drop_spent() {
  for (; dropped_ < spent_; ++dropped_) pieces_[dropped_].part.owner = nullptr;
  if (2 * spent_ >= pieces_.size()) {
    pieces_.erase(pieces_.begin(), pieces_.begin() + static_cast<std::ptrdiff_t>(spent_));
    spent_ = dropped_ = 0;
  }
  lead_ = {.next_piece = spent_};
}

void SendQueue::release_memory() {
  if (pieces_.empty()) pieces_.shrink_to_fit();
}

}  // namespace farheap::transport
