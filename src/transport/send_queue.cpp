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

std::string_view SendQueue::pop(std::span<char> scratch) {
  std::size_t filled = 0;
  while (spent_ < pieces_.size()) {
    prefetch_ahead();
    Piece& piece = pieces_[spent_];
    std::string_view& rest = piece.part.bytes;
    if (piece.length_left != 0) {
      const std::string_view length(reinterpret_cast<const char*>(&piece.length),
                                    sizeof piece.length);
      const std::size_t count = length.copy(scratch.data() + filled, scratch.size() - filled,
                                            length.size() - piece.length_left);
      piece.length_left -= count;
      filled += count;
    } else if (filled == 0 && rest.size() > scratch.size()) {
      const std::string_view run = rest.substr(0, scratch.size());
      rest.remove_prefix(run.size());
      bytes_ -= run.size();
      return run;
    }
    const std::size_t count = rest.copy(scratch.data() + filled, scratch.size() - filled);
    rest.remove_prefix(count);
    filled += count;
    if (piece.length_left != 0 || !rest.empty()) break;
    piece.part.owner = nullptr;
    ++spent_;
  }
  bytes_ -= filled;
  drop_spent();
  return {scratch.data(), filled};
}

void SendQueue::drop_spent() {
  if (2 * spent_ < pieces_.size()) return;
  pieces_.erase(pieces_.begin(), pieces_.begin() + static_cast<std::ptrdiff_t>(spent_));
  prefetched_ -= std::min(prefetched_, spent_);
  spent_ = 0;
}

void SendQueue::release_memory() {
  if (pieces_.empty()) pieces_.shrink_to_fit();
}

}  // namespace farheap::transport
