// A value as it lies on flash.
//
//   u32 the owner's checksum | u32 the start of that, from the key's hash | u32 seal | value
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

#include "base/crc32c.hpp"
#include "protocol/data_messages.hpp"
#include "server/flash/flash_space.hpp"

namespace farheap::server {

/// All that a stub knows of its record.
struct RecordName {
  FlashSpace::Place place = 0;
  std::uint32_t value_bytes = 0;
  protocol::Version version;
};

struct RecordHead {
  std::uint32_t checksum = 0;
  std::uint32_t checksum_start = 0;
  std::uint32_t seal = 0;

  std::uint32_t seal_for(const RecordName& name, std::uint64_t block_use) const {
    const std::array<std::uint64_t, 5> words{name.place, block_use, name.version.owner_epoch,
                                             name.version.number,
                                             (std::uint64_t{checksum} << 32) | checksum_start};
    return crc32c({reinterpret_cast<const char*>(words.data()), sizeof words});
  }
};

constexpr std::size_t record_bytes(std::size_t value_bytes) {
  constexpr std::size_t kStep = FlashSpace::kPlaceAlignment;
  return (sizeof(RecordHead) + value_bytes + kStep - 1) / kStep * kStep;
}

struct FlashValue {
  std::uint32_t checksum = 0;
  std::string_view bytes;
};

/// Empty unless this is that record, whole.
inline std::optional<FlashValue> open_record(const char* record, const RecordName& name,
                                             std::uint64_t block_use) {
  RecordHead head;
  std::memcpy(&head, record, sizeof head);
  const std::string_view value(record + sizeof head, name.value_bytes);
  if (head.seal != head.seal_for(name, block_use) ||
      crc32c(value, head.checksum_start) != head.checksum) {
    return std::nullopt;
  }
  return FlashValue{head.checksum, value};
}

}  // namespace farheap::server
