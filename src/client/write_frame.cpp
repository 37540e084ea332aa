#include "client/write_frame.hpp"

#include <memory>
#include <string>

namespace farheap::client {
namespace {

constexpr std::size_t kTinyRecordBytes = 128;
constexpr std::size_t kHeaderRoomBytes = 48;

bool stays_in_batch(const Run& run) {
  return run.encoded_bytes >= run.record_count * kTinyRecordBytes;
}

/// Corrects the count of the empty vector or string that was encoded last.
void set_last_count(std::string& frame, std::size_t count) {
  protocol::store(&frame[frame.size() - sizeof(std::uint32_t)], static_cast<std::uint32_t>(count));
}

}  // namespace

std::vector<transport::SharedBytes> encode_write(std::uint64_t id,
                                                 std::span<const PlannedSection> sections) {
  std::size_t room = kHeaderRoomBytes * (1 + sections.size());
  std::size_t part_count = 1;
  for (const auto& [header, run] : sections) {
    if (run == nullptr) continue;
    if (stays_in_batch(*run)) {
      part_count += 1 + run->record_count;
    } else {
      room += run->encoded_bytes;
    }
  }
  // Parts point into the frame while it grows, so it must never move.
  const auto frame = std::make_shared<std::string>();
  frame->reserve(room);

  std::vector<transport::SharedBytes> parts;
  parts.reserve(part_count);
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
    if (stays_in_batch(*run)) {
      end_part();
      for (auto left = run->record_count; left > 0; --left) {
        parts.emplace_back().bytes = records.next_record(next);
      }
      parts.back().owner = run->batch;
      continue;
    }
    for (auto left = run->record_count; left > 0; --left) frame->append(records.next_record(next));
  }
  end_part();
  return parts;
}

}  // namespace farheap::client
