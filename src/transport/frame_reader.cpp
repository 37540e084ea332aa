#include "transport/frame_reader.hpp"

#include <algorithm>

#include "base/mapping.hpp"

namespace farheap::transport {
namespace {

std::string_view take(std::string_view& input, std::size_t most) {
  const std::string_view taken = input.substr(0, most);
  input.remove_prefix(taken.size());
  return taken;
}

}  // namespace

std::optional<std::string_view> FrameReader::next(std::string_view& input) {
  if (!mid_frame()) partial_.clear();
  const std::string_view head = take(input, sizeof length_ - length_bytes_);
  length_bytes_ += head.copy(reinterpret_cast<char*>(&length_) + length_bytes_, head.size());
  if (length_bytes_ < sizeof length_ || oversized()) return std::nullopt;

  std::string_view frame = take(input, length_ - partial_.size());
  if (frame.size() < length_) {
    if (partial_.capacity() < length_) partial_.reserve(length_);
    append_to_large(partial_, frame, length_);
    frame = partial_;
    if (frame.size() < length_) return std::nullopt;
  }
  length_bytes_ = 0;
  return frame;
}

std::optional<std::size_t> FrameReader::oversized() const {
  if (length_bytes_ == sizeof length_ && length_ > max_frame_bytes_) return length_;
  return std::nullopt;
}

void FrameReader::release_memory() {
  if (!mid_frame()) std::string().swap(partial_);
}

}  // namespace farheap::transport
