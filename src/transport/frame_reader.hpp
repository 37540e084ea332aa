// Finds the frames in a stream of bytes. A frame is a 32-bit little-endian length and that many
// bytes. One that arrives whole is not copied. Otherwise memory is touched only as its bytes
// arrive.
#pragma once

#include <absl/functional/function_ref.h>

#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace farheap::transport {

static_assert(std::endian::native == std::endian::little, "wire formats are little-endian");

using FrameLength = std::uint32_t;

class FrameReader {
 public:
  explicit FrameReader(std::size_t max_frame_bytes) : max_frame_bytes_(max_frame_bytes) {}

  /// Consumes `input` up to the end of the next frame, or all of it if no frame ends there. The
  /// view lasts until the next call on this reader, and no longer than `input`'s bytes.
  /// It asks `may_buffer` before it replaces its buffer with one of that size. After false, it has
  /// no buffer, and consumes no more.
  std::optional<std::string_view> next(
      std::string_view& input,
      absl::FunctionRef<bool(std::size_t)> may_buffer = [](std::size_t) { return true; });

  /// The length of a frame that was too large. Nothing is read after one.
  std::optional<std::size_t> oversized() const;
  bool mid_frame() const { return length_bytes_ != 0; }
  /// The length of the frame that is under way, if it is known, or zero.
  std::size_t unfinished_length() const { return length_bytes_ == sizeof length_ ? length_ : 0; }
  /// Frees the buffer, unless a frame is under way. Returns whether it did.
  bool release_memory();

 private:
  std::size_t max_frame_bytes_;
  FrameLength length_ = 0;
  std::size_t length_bytes_ = 0;  ///< How much of `length_` has arrived.
  std::string partial_;
};

}  // namespace farheap::transport
