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

std::optional<std::string_view> FrameReader::next(std::string_view& input,
                                                  absl::FunctionRef<bool(std::size_t)> may_buffer) {
  if (!mid_frame()) partial_.clear();
  const std::string_view head = take(input, sizeof length_ - length_bytes_);
  length_bytes_ += head.copy(reinterpret_cast<char*>(&length_) + length_bytes_, head.size());
  if (length_bytes_ < sizeof length_ || oversized()) return std::nullopt;

  if (input.size() < length_ && partial_.capacity() < length_) {
    free_large(partial_);
    if (!may_buffer(length_)) return std::nullopt;
    partial_.reserve(length_);
  }
  std::string_view frame = take(input, length_ - partial_.size());
  if (frame.size() < length_) {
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

bool FrameReader::release_memory() {
  if (!mid_frame()) free_large(partial_);
  return !mid_frame();
}

}  // namespace farheap::transport
