// CRC32C (Castagnoli), computed with the best instructions that the processor has.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace farheap {

/// Checksums chain: crc32c(b, crc32c(a)) is the checksum of a followed by b.
std::uint32_t crc32c(std::string_view bytes, std::uint32_t previous = 0) noexcept;
/// The same, and copies the bytes to `target`.
std::uint32_t copy_with_crc32c(char* target, std::string_view bytes,
                               std::uint32_t previous) noexcept;
/// The checksum of a followed by b, from their own and without their bytes.
std::uint32_t crc32c_join(std::uint32_t of_a, std::uint32_t of_b, std::uint32_t b_bytes) noexcept;

/// Whether the bytes have that checksum, once one flipped bit in either has been put right. Two
/// flipped bits never pass for one.
[[nodiscard]] bool check_or_correct(std::span<char> bytes, std::uint32_t& checksum) noexcept;

}  // namespace farheap
