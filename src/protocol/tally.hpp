// How a snapshot's reader has a server count a container, with no value sent.
//
// It is a `CallAgent` with no keys. Its arguments are a `TallyFilter`, and its result is the
// `Tally` of one stretch of hashes. A server of 0.6 refuses it with `kBadRequest`.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/wire.hpp"

namespace farheap::protocol {

inline constexpr std::string_view kTallyAgent = "farheap.tally";

/// Which keys to count.
struct TallyFilter {
  /// With none, a key may start in any way.
  std::vector<std::string> prefixes;
  /// Zero for any size.
  std::uint32_t key_bytes = 0;
  FARHEAP_FIELDS(prefixes, key_bytes)

  bool takes(std::string_view key) const {
    const auto starts_key = [&](const std::string& prefix) { return key.starts_with(prefix); };
    return (key_bytes == 0 || key.size() == key_bytes) &&
           (prefixes.empty() || std::ranges::any_of(prefixes, starts_key));
  }
};

struct Tally {
  /// Those that the filter takes.
  std::uint64_t keys = 0;
  /// Of every key and value.
  std::uint64_t bytes = 0;
  FARHEAP_FIELDS(keys, bytes)

  void add(const TallyFilter& filter, std::string_view key, std::size_t value_bytes) {
    keys += filter.takes(key) ? 1 : 0;
    bytes += key.size() + value_bytes;
  }
};

}  // namespace farheap::protocol
