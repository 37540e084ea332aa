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
  parts.reserve(1 + (2 * sections.size()));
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
    set_last_count(*frame, run->encoded_bytes);
    const WriteBatch& records = run->batch->records;
    std::uint32_t next = run->first_record;
    end_part();
    if (const auto whole = records.in_one_piece(next, run->encoded_bytes)) {
      parts.emplace_back().bytes = *whole;
    } else {
      for (auto left = run->record_count; left > 0; --left) {
        parts.emplace_back().bytes = records.next_record(next);
      }
    }
    parts.back().owner = run->batch;
  }
  end_part();
  return parts;
}

}  // namespace farheap::client
