#include "client/write_frame.hpp"

#include <memory>
#include <string>
#include <utility>

namespace farheap::client {
namespace {

constexpr std::size_t kHeaderRoomBytes = 48;

struct EncodedWrite {
  std::vector<PlannedSection> sections;
  std::string headers;
};

/// Corrects the count of the empty vector or string that was encoded last.
void set_last_count(std::string& frame, std::size_t count) {
  protocol::store(&frame[frame.size() - sizeof(std::uint32_t)], static_cast<std::uint32_t>(count));
}

}  // namespace

std::vector<transport::SharedBytes> encode_write(std::uint64_t id,
                                                 std::vector<PlannedSection> sections) {
  const auto frame = std::make_shared<EncodedWrite>(EncodedWrite{std::move(sections)});
  // Parts point into this while it grows, so it must never move.
  std::string& headers = frame->headers;
  headers.reserve(kHeaderRoomBytes * (1 + frame->sections.size()));

  std::vector<transport::SharedBytes> parts;
  parts.reserve(1 + (4 * frame->sections.size()));
  std::size_t parted = 0;
  const auto end_part = [&] {
    if (parted < headers.size()) parts.push_back({std::string_view(headers).substr(parted)});
    parted = headers.size();
  };

  protocol::WireWriter writer(headers);
  writer.put(protocol::DataRequest{id, protocol::Write{}});
  set_last_count(headers, frame->sections.size());
  for (const auto& [header, run] : frame->sections) {
    writer.put(header);
    if (run == nullptr) continue;
    set_last_count(headers, run->bytes);
    end_part();
    for (const transport::SharedBytes& piece : run->pieces) parts.push_back({piece.bytes});
  }
  end_part();
  parts.back().owner = frame;
  return parts;
}

}  // namespace farheap::client
