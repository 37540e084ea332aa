#include "client/write_frame.hpp"

#include <memory>
#include <string>

namespace farheap::client {
namespace {

constexpr std::size_t kHeaderRoomBytes = 48;

/// Corrects the count of the empty vector or string that was encoded last.
void set_last_count(std::string& frame, std::size_t count) {
  protocol::store(&frame[frame.size() - sizeof(std::uint32_t)], static_cast<std::uint32_t>(count));
}

}  // namespace

std::vector<transport::SharedBytes> encode_write(std::uint64_t id,
                                                 std::span<const PlannedSection> sections) {
  // Parts point into the frame while it grows, so it must never move.
  const auto frame = std::make_shared<std::string>();
  frame->reserve(kHeaderRoomBytes * (1 + sections.size()));

  std::vector<transport::SharedBytes> parts;
  parts.reserve(1 + (3 * sections.size()));
  std::size_t parted = 0;
  const auto end_part = [&] {
    if (parted < frame->size()) parts.push_back({std::string_view(*frame).substr(parted), frame});
    parted = frame->size();
  };

  protocol::WireWriter writer(*frame);
  writer.put(protocol::DataRequest{id, protocol::Write{}});
  set_last_count(*frame, sections.size());
  for (const auto& [header, run] : sections) {
    writer.put(header);
    if (run == nullptr) continue;
    set_last_count(*frame, run->bytes);
    end_part();
    parts.insert(parts.end(), run->pieces.begin(), run->pieces.end());
  }
  end_part();
  return parts;
}

}  // namespace farheap::client
