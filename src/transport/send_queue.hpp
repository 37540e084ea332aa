// Frames that wait to be encrypted, kept as references to their owners' buffers.
//
// A frame may have hundreds of parts that another core wrote, so their bytes are prefetched some
// way ahead of the copy. Parts are let go in order.
#pragma once

#include <span>
#include <vector>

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
  /// Frees the queue's own memory, if it is empty.
  void release_memory();

 private:
  struct Piece {
    SharedBytes part;
    FrameLength length = 0;        ///< Goes before the first part of a frame.
    std::uint8_t length_left = 0;  ///< How many of its bytes are still to go.
  };

  void prefetch_ahead();
  void drop_spent();

  std::vector<Piece> pieces_;
  std::size_t spent_ = 0;       ///< So many pieces have gone, and own nothing.
  std::size_t prefetched_ = 0;  ///< So many have been prefetched.
  std::size_t bytes_ = 0;
};

}  // namespace farheap::transport
