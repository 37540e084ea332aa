// Byte sizes and durations as people write them: "48GiB", "1.5 MB", "10us".
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.hpp"

namespace farheap {

inline constexpr std::uint64_t kKiB = std::uint64_t{1} << 10;
inline constexpr std::uint64_t kMiB = std::uint64_t{1} << 20;
inline constexpr std::uint64_t kGiB = std::uint64_t{1} << 30;

/// Takes B, KiB to PiB and kB to PB in any case. A bare number is bytes. Throws InvalidArgument.
std::uint64_t parse_bytes(std::string_view text);
/// Rounds for reading: "48 GiB", "1.5 MiB", "17 B".
std::string format_bytes(std::uint64_t bytes);

/// Takes ns, us, ms, s, m and h, also combined as in "1m30s". Over ten years counts as ten.
/// Throws InvalidArgument.
Duration parse_duration(std::string_view text);
/// Rounds for reading: "10us", "1.5s", "2m5s".
std::string format_duration(Duration duration);

}  // namespace farheap
