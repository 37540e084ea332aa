// Framing: the frames found must not depend on where the stream was cut, and must encode back.
#include <vector>

#include "fuzzer.hpp"
#include "transport/frame_reader.hpp"
#include "transport/send_queue.hpp"

namespace farheap {
namespace {

std::vector<std::string> read_frames(std::string_view stream, std::size_t piece_bytes) {
  transport::FrameReader reader(1000);
  std::vector<std::string> frames;
  for (std::size_t at = 0; at < stream.size(); at += piece_bytes) {
    for (std::string_view piece = stream.substr(at, piece_bytes);
         !piece.empty() && !reader.oversized();) {
      if (const auto frame = reader.next(piece)) frames.emplace_back(*frame);
    }
    reader.release_memory();
  }
  return frames;
}

}  // namespace

void fuzz(std::string_view input) {
  const std::size_t piece_bytes = 1 + (input.size() % 13);
  const auto frames = read_frames(input, input.size());
  FARHEAP_CHECK(read_frames(input, piece_bytes) == frames);

  transport::SendQueue queue;
  for (const std::string& frame : frames) {
    const auto whole = transport::SharedBytes::from(frame);
    queue.push_frame(
        std::array{whole.slice(0, frame.size() / 2), whole.slice(frame.size() / 2, frame.size())});
  }
  std::string stream;
  while (!queue.empty()) stream += queue.pop(piece_bytes);
  FARHEAP_CHECK(input.starts_with(stream) && read_frames(stream, piece_bytes) == frames);
}

}  // namespace farheap
