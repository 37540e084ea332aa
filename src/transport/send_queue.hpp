// Frames that wait to be encrypted, kept as references to their owners' buffers.
//
// A frame may have hundreds of parts that another core wrote, so their bytes are prefetched some
// way ahead. Parts are let go in order.
#pragma once

#include <span>
#include <vector>

#include "transport/frame_reader.hpp"
#include "transport/shared_bytes.hpp"

namespace farheap::transport {

class SendQueue {
 public:
  void push_frame(std::span<const SharedBytes> parts);

  /// Removes some of the next bytes, up to a limit. The queue must not be empty. The view
  /// lasts until the next call of any other method.
  std::string_view pop(std::size_t most_bytes);
  /// Lets go of the parts that have been removed.
  void drop_spent();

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

  /// How far the prefetching has come. It starts again at `drop_spent`, since the next bytes may
  /// be for another core.
  struct Lead {
    std::size_t next_piece = 0;
    std::string_view rest_of_piece;
    std::size_t bytes = 0;
  };

  void prefetch_ahead();

  std::vector<Piece> pieces_;
  std::size_t spent_ = 0;    ///< So many pieces have gone.
  std::size_t dropped_ = 0;  ///< So many own nothing.
  Lead lead_;
  std::size_t bytes_ = 0;
};

}  // namespace farheap::transport
