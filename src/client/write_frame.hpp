// Encodes a `Write` request around its runs, whose records stay where they lie until encrypted.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "client/record_run.hpp"
#include "protocol/data_messages.hpp"
#include "transport/shared_bytes.hpp"

namespace farheap::client {

struct PlannedSection {
  protocol::WriteSection header;         // With no records.
  std::shared_ptr<const RecordRun> run;  // Null in a section that only moves the watermark.
};

/// The last part owns them all.
std::vector<transport::SharedBytes> encode_write(std::uint64_t id,
                                                 std::vector<PlannedSection> sections);

}  // namespace farheap::client
