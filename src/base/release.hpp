// The number of a release of farheap. Peers state theirs when they connect.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>

namespace farheap {

/// A later release is greater.
enum class Release : std::uint32_t {};

constexpr Release make_release(std::uint32_t major, std::uint32_t minor, std::uint32_t patch) {
  return Release{(major << 16) | (minor << 8) | patch};
}

inline constexpr Release kRelease07 = make_release(0, 7, 0);
inline constexpr Release kRelease08 = make_release(0, 8, 0);
/// The same as the project's version in CMakeLists.txt.
inline constexpr Release kThisRelease = kRelease08;
/// Every handshake with an earlier one fails.
inline constexpr Release kOldestPeerRelease = kRelease07;

inline std::string format_release(Release release) {
  const auto number = static_cast<std::uint32_t>(release);
  return fmt::format("{}.{}.{}", number >> 16, (number >> 8) & 0xff, number & 0xff);
}

}  // namespace farheap
