// Encodes a `Write` request straight from batches, without first gathering each section's records.
//
// Records stay in their batch until they are encrypted. Only tiny ones are copied, because a part
// for each would cost more.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "client/shard_stream.hpp"
#include "protocol/data_messages.hpp"
#include "transport/shared_bytes.hpp"

namespace farheap::client {

struct PlannedSection {
  protocol::WriteSection header;  // With no records.
  const Run* run = nullptr;       // Null in a section that only moves the watermark.
};

std::vector<transport::SharedBytes> encode_write(std::uint64_t id,
                                                 std::span<const PlannedSection> sections);

}  // namespace farheap::client
