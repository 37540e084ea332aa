#include "transport/send_queue.hpp"

#include <algorithm>

#include "base/spin_lock.hpp"

namespace farheap::transport {
namespace {

constexpr std::size_t kPiecesAhead = 12;
/// Past this, the processor has seen the pattern.
constexpr std::size_t kPrefetchedBytes = 1024;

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
  for (const std::size_t end = std::min(spent_ + kPiecesAhead, pieces_.size()); prefetched_ < end;
       ++prefetched_) {
    const std::string_view bytes = pieces_[prefetched_].part.bytes.substr(0, kPrefetchedBytes);
    for (std::size_t at = 0; at < bytes.size(); at += kCacheLineBytes)
      __builtin_prefetch(&bytes[at]);
    if (!bytes.empty()) __builtin_prefetch(&bytes.back());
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
    taken = piece.part.bytes.substr(0, most_bytes);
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
  if (2 * spent_ < pieces_.size()) return;
  pieces_.erase(pieces_.begin(), pieces_.begin() + static_cast<std::ptrdiff_t>(spent_));
  prefetched_ -= std::min(prefetched_, spent_);
  spent_ = dropped_ = 0;
}

void SendQueue::release_memory() {
  if (pieces_.empty()) pieces_.shrink_to_fit();
}

}  // namespace farheap::transport
