// One put or erase, as it travels in a shard's stream. A client encodes it once for all copies.
//
//   u64 container | u32 checksum | u32 value length (all ones: erase) | u16 key length | key |
//   value
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "protocol/object.hpp"
#include "protocol/wire.hpp"

namespace farheap::protocol {

struct WriteRecord {
  static constexpr std::size_t kHeaderBytes = 18;
  static constexpr std::uint32_t kErasedLength = ~std::uint32_t{0};

  ContainerId container = 0;
  std::uint32_t checksum = 0;
  bool erased = false;
  std::string_view key;
  std::string_view value;  // Empty if erased.

  std::size_t encoded_bytes() const { return kHeaderBytes + key.size() + value.size(); }

  /// Writes `encoded_bytes()` bytes.
  void encode(char* at) const { store_bytes(encode_header_and_key(at), value); }
  /// Returns where the value goes.
  char* encode_header_and_key(char* at) const {
    at = encode_header(at);
    // The usual key takes no call.
    return key.size() == sizeof(std::uint64_t) ? store(at, load<std::uint64_t>(key.data()))
                                               : store_bytes(at, key);
  }
  /// Returns where the key goes.
  char* encode_header(char* at) const {
    at = store(at, container);
    at = store(at, checksum);
    at = store(at, erased ? kErasedLength : static_cast<std::uint32_t>(value.size()));
    return store(at, static_cast<std::uint16_t>(key.size()));
  }

  /// Takes the first record off `records`. False if it is truncated or over the size limits.
  [[nodiscard]] bool decode_from(std::string_view& records) {
    if (records.size() < kHeaderBytes) return false;
    const char* at = records.data();
    container = load<ContainerId>(at);
    checksum = load<std::uint32_t>(at + 8);
    const auto length = load<std::uint32_t>(at + 12);
    const std::size_t key_bytes = load<std::uint16_t>(at + 16);
    erased = length == kErasedLength;
    const std::size_t value_bytes = erased ? 0 : length;
    if (key_bytes > kMaxKeyBytes || value_bytes > kMaxValueBytes ||
        kHeaderBytes + key_bytes + value_bytes > records.size()) {
      return false;
    }
    key = {at + kHeaderBytes, key_bytes};
    value = {at + kHeaderBytes + key_bytes, value_bytes};
    records.remove_prefix(encoded_bytes());
    return true;
  }
};

}  // namespace farheap::protocol
