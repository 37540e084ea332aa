// Encodes a `Write` request around its runs, whose records stay where they lie until encrypted.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "client/record_run.hpp"
#include "protocol/data_messages.hpp"
#include "transport/shared_bytes.hpp"

namespace farheap::client {

struct PlannedSection {
  protocol::WriteSection header;   // With no records.
  const RecordRun* run = nullptr;  // Null in a section that only moves the watermark.
};

std::vector<transport::SharedBytes> encode_write(std::uint64_t id,
                                                 std::span<const PlannedSection> sections);

}  // namespace farheap::client
