#include "base/crc32c.hpp"

#include <isa-l/crc.h>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <cstring>

#include "base/branch_free.hpp"
#include "base/check.hpp"

namespace farheap {

namespace {

// ISA-L's AVX-512 code returns with the upper halves of the vector registers in use. Until they are
// cleared, the thread's ordinary SSE instructions can run less than half as fast.
void clear_upper_registers() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx")) __asm__ volatile("vzeroupper");
#endif
}

// Polynomials modulo the checksum's own, with the highest bit standing for 1.
constexpr std::uint32_t kPolynomial = 0x82F63B78;
constexpr std::uint32_t kOne = 1U << 31;

constexpr std::uint32_t times_x(std::uint32_t a) { return (a >> 1) ^ (kPolynomial & -(a & 1)); }

constexpr std::uint32_t multiply(std::uint32_t a, std::uint32_t b) {
  std::uint32_t product = 0;
  for (int bit = 31; bit >= 0; --bit) {
    product ^= b & -((a >> bit) & 1);
    b = times_x(b);
  }
  return product;
}

#if defined(__x86_64__)
/// The processor's CRC step reduces the product's low half, and the high half needs no reducing.
[[gnu::target("pclmul,sse4.2")]] std::uint32_t multiply_quickly(std::uint32_t a, std::uint32_t b) {
  const __m128i wide = _mm_clmulepi64_si128(_mm_cvtsi64_si128(a), _mm_cvtsi64_si128(b), 0);
  const std::uint64_t product = static_cast<std::uint64_t>(_mm_cvtsi128_si64(wide)) << 1;
  return _mm_crc32_u32(0, static_cast<std::uint32_t>(product)) ^
         static_cast<std::uint32_t>(product >> 32);
}
#endif

auto* best_multiply() {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2")) return multiply_quickly;
#endif
  return multiply;
}

/// What a checksum is multiplied by when `digit * 256^place` bytes follow it.
constexpr auto kShifts = [] {
  std::array<std::array<std::uint32_t, 256>, 4> shifts{};
  for (std::uint32_t unit = kOne >> 8; auto& place : shifts) {
    place[0] = kOne;
    for (std::size_t digit = 1; digit < place.size(); ++digit) {
      place[digit] = multiply(place[digit - 1], unit);
    }
    unit = multiply(place.back(), unit);
  }
  return shifts;
}();

#if defined(__x86_64__)
constexpr std::size_t kCrcWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kMostBytesByWord = 768;

// Short values of mixed sizes cost ISA-L more in mispredicted branches than its width gains.
bool goes_by_word(std::string_view bytes) {
  return bytes.size() >= kCrcWordBytes && bytes.size() <= kMostBytesByWord &&
         __builtin_cpu_supports("sse4.2") && __builtin_cpu_supports("pclmul");
}

/// What a checksum is multiplied by when this many words follow it.
constexpr auto kWordShifts = [] {
  std::array<std::uint32_t, kMostBytesByWord / kCrcWordBytes> shifts{kOne};
  for (std::size_t words = 1; words < shifts.size(); ++words)
    shifts[words] = multiply(shifts[words - 1], kShifts[0][kCrcWordBytes]);
  return shifts;
}();

/// The odd bytes come first, as the end of a word of zeros, so the loop's end is the only branch.
/// A step takes three cycles, so the rest goes as three streams side by side.
template <bool kCopies>
[[gnu::target("pclmul,sse4.2")]] std::uint32_t crc32c_by_word([[maybe_unused]] char* target,
                                                              std::string_view bytes,
                                                              std::uint32_t previous) {
  const auto take_word = [&](std::size_t at) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes.data() + at, sizeof word);
    if constexpr (kCopies) std::memcpy(target + at, &word, sizeof word);
    return word;
  };
  std::size_t at = ((bytes.size() - 1) % kCrcWordBytes) + 1;
  const std::size_t bits = CHAR_BIT * at;
  std::uint64_t crc = ~previous;
  crc = _mm_crc32_u64(0, (take_word(0) ^ crc) << (64 - bits)) ^ (crc >> (bits - 1) >> 1);
  const std::size_t words = (bytes.size() - at) / kCrcWordBytes / 3;
  const std::size_t third = words * kCrcWordBytes;
  const std::size_t start = bytes.size() - (3 * third);
  for (int odd = 0; odd < 2; ++odd, at += kCrcWordBytes) {
    const std::uint64_t word = take_word(std::min(at, bytes.size() - kCrcWordBytes));
    crc = choose<std::uint64_t>(at < start, _mm_crc32_u64(crc, word), crc);
  }
  std::uint64_t middle = 0;
  std::uint64_t last = 0;
  for (at = start; at != start + third; at += kCrcWordBytes) {
    crc = _mm_crc32_u64(crc, take_word(at));
    middle = _mm_crc32_u64(middle, take_word(at + third));
    last = _mm_crc32_u64(last, take_word(at + (2 * third)));
  }
  return ~(multiply_quickly(static_cast<std::uint32_t>(crc), kWordShifts[2 * words]) ^
           multiply_quickly(static_cast<std::uint32_t>(middle), kWordShifts[words]) ^
           static_cast<std::uint32_t>(last));
}
#endif

}  // namespace

std::uint32_t crc32c_join(std::uint32_t of_a, std::uint32_t of_b, std::uint32_t b_bytes) noexcept {
  for (std::size_t place = 0; b_bytes != 0; ++place, b_bytes >>= 8) {
    of_a = best_multiply()(of_a, kShifts[place][b_bytes & 0xFF]);
  }
  return of_a ^ of_b;
}

[[gnu::noinline]] std::uint32_t crc32c(std::string_view bytes, std::uint32_t previous) noexcept {
#if defined(__x86_64__)
  if (goes_by_word(bytes)) return crc32c_by_word<false>(nullptr, bytes, previous);
#endif
  FARHEAP_CHECK(bytes.size() <= INT_MAX);
  // ISA-L only reads the buffer, and leaves both inversions to its caller.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  const std::uint32_t crc = ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
  clear_upper_registers();
  return crc;
}

bool check_or_correct(std::span<char> bytes, std::uint32_t& checksum) noexcept {
  const std::uint32_t difference = crc32c({bytes.data(), bytes.size()}) ^ checksum;
  if (difference == 0) return true;
  if (std::has_single_bit(difference)) {
    checksum ^= difference;
    return true;
  }
  // What a bit adds to the checksum depends only on how many follow it.
  std::uint32_t effect = kPolynomial;
  for (std::size_t bit = bytes.size() * CHAR_BIT; bit-- > 0; effect = times_x(effect)) {
    if (effect != difference) continue;
    char& byte = bytes[bit / CHAR_BIT];
    byte = static_cast<char>(byte ^ (1 << (bit % CHAR_BIT)));
    return true;
  }
  return false;
}

std::uint32_t copy_with_crc32c(char* target, std::string_view bytes,
                               std::uint32_t previous) noexcept {
#if defined(__x86_64__)
  if (goes_by_word(bytes)) return crc32c_by_word<true>(target, bytes, previous);
#endif
  const std::uint32_t crc = crc32c(bytes, previous);
  bytes.copy(target, bytes.size());
  return crc;
}

}  // namespace farheap
