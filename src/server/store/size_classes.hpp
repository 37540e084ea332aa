// The sizes that slots come in. Rounding up wastes under 16 bytes or 1/32, whichever is more.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "server/store/slot.hpp"

namespace farheap::server {

inline constexpr std::size_t kSizeClassCount = 101;
inline constexpr std::size_t kWholePageClass = kSizeClassCount - 1;

/// Steps of 16 bytes to 1 KiB, then the largest sizes of which a page holds 63, 62, ... 32, and
/// then powers of two. Only pieces use those, and only where they all but fill them.
inline constexpr auto kClassBytes = [] {
  std::array<std::uint32_t, kSizeClassCount> sizes{};
  std::size_t next = 0;
  for (; next < 64; ++next) sizes[next] = (next + 1) * kSlotAlignment;
  for (std::size_t slots = 63; slots >= kPageBytes / kMaxSharedSlotBytes; --slots) {
    sizes[next++] = kPageBytes / slots / kSlotAlignment * kSlotAlignment;
  }
  for (; next < kSizeClassCount; ++next) sizes[next] = sizes[next - 1] * 2;
  return sizes;
}();

inline constexpr auto kClassOfUnits = [] {
  std::array<std::uint8_t, (kMaxSharedSlotBytes / kSlotAlignment) + 1> classes{};
  std::uint8_t size_class = 0;
  for (std::size_t units = 0; units < classes.size(); ++units) {
    while (kClassBytes[size_class] < units * kSlotAlignment) ++size_class;
    classes[units] = size_class;
  }
  return classes;
}();

constexpr std::size_t size_class_of(std::size_t bytes) {
  if (bytes > kMaxSharedSlotBytes) {
    return kWholePageClass -
           static_cast<std::size_t>(std::countr_zero(kPageBytes / std::bit_ceil(bytes)));
  }
  return kClassOfUnits[(bytes + kSlotAlignment - 1) / kSlotAlignment];
}

}  // namespace farheap::server
