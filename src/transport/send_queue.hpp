// Frames that wait to be encrypted, kept as references to their owners' buffers.
#pragma once

#include <deque>
#include <span>

#include "transport/frame_reader.hpp"
#include "transport/shared_bytes.hpp"

namespace farheap::transport {

class SendQueue {
 public:
  void push_frame(std::span<const SharedBytes> parts);

  /// Removes the next `scratch.size()` bytes, or all that there are. They are gathered in `scratch`
  /// unless they already lie together. The view lasts until the next call.
  std::string_view pop(std::span<char> scratch);

  std::size_t bytes() const { return bytes_; }
  bool empty() const { return bytes_ == 0; }

 private:
  struct Piece {
    SharedBytes part;
    FrameLength length = 0;        ///< Goes before the first part of a frame.
    std::uint8_t length_left = 0;  ///< How many of its bytes are still to go.
  };

  std::deque<Piece> pieces_;
  std::size_t bytes_ = 0;
};

}  // namespace farheap::transport
