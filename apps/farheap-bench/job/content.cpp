// A value is whole 32-byte blocks of a stream, and then the end of one more block. Taking the end
// lets the last bytes be handled by one masked load that stays inside the value.
#include "job/content.hpp"

#include <array>
#include <cstddef>
#include <cstring>

#include "harness/sanitizers.hpp"

// A clone's resolver runs before a sanitizer's runtime has started, and Clang 19 does not emit a
// constructor that only clones call.
#if defined(__x86_64__) && !defined(FARHEAP_BENCH_SANITIZED) && !defined(__clang__)
#define FARHEAP_WIDEST_VECTORS __attribute__((target_clones("avx2", "default")))
#else
#define FARHEAP_WIDEST_VECTORS
#endif

namespace farheap::bench {
namespace {

constexpr std::size_t kBlockBytes = 32;
using Lanes = std::uint32_t __attribute__((vector_size(kBlockBytes)));
using Words = std::uint64_t __attribute__((vector_size(kBlockBytes)));

// From offset n, a mask of a block's last n bytes.
constexpr std::array<unsigned char, 2 * kBlockBytes> kTailMasks = [] {
  std::array<unsigned char, 2 * kBlockBytes> masks{};
  for (std::size_t i = kBlockBytes; i < masks.size(); ++i) masks[i] = 0xff;
  return masks;
}();

// Vectors are passed by reference, because passing them by value depends on the clone.
class Stream {
 public:
  [[gnu::always_inline]] explicit Stream(std::uint64_t seed) {
    const Words words = Words{seed, seed, seed, seed} * 0x9e3779b97f4a7c15 +
                        Words{0, 0xd1b54a32d192ed03, 0x8cb92ba72f3d8dd7, 0xaef17502108ef2d9};
    std::memcpy(&state_, &words, sizeof state_);
  }

  [[gnu::always_inline]] void next(Lanes& block) {
    state_ += 0x9e3779b9;
    block = (state_ ^ (state_ >> 16)) * 0x7feb352d;
    block ^= block >> 15;
  }

 private:
  Lanes state_;
};

// Gives `visit` each block of the value, and a mask of the bytes in it that count.
template <bool kStores, class Byte, class Visit>
[[gnu::always_inline]] inline void for_each_block(Byte* data, std::size_t bytes, Visit visit) {
  Lanes block{};
  Lanes mask = ~block;
  const std::size_t rest = bytes % kBlockBytes;
  for (Byte* at = data; at != data + (bytes - rest); at += kBlockBytes) {
    std::memcpy(&block, at, kBlockBytes);
    visit(block, mask);
    if constexpr (kStores) std::memcpy(at, &block, kBlockBytes);
  }
  std::memcpy(&mask, &kTailMasks[rest], kBlockBytes);
  if (bytes >= kBlockBytes) [[likely]] {
    std::memcpy(&block, data + (bytes - kBlockBytes), kBlockBytes);
    visit(block, mask);
    if constexpr (kStores) std::memcpy(data + (bytes - kBlockBytes), &block, kBlockBytes);
  } else if (bytes != 0) {
    std::array<char, kBlockBytes> padded{};
    std::memcpy(&padded[kBlockBytes - bytes], data, bytes);
    std::memcpy(&block, padded.data(), kBlockBytes);
    visit(block, mask);
    std::memcpy(padded.data(), &block, kBlockBytes);
    if constexpr (kStores) std::memcpy(data, &padded[kBlockBytes - bytes], bytes);
  }
}

[[gnu::always_inline]] inline bool is_zero(const Lanes& lanes) {
  Words words;
  std::memcpy(&words, &lanes, sizeof words);
  return (words[0] | words[1] | words[2] | words[3]) == 0;
}

FARHEAP_WIDEST_VECTORS bool matches(const char* data, std::size_t bytes, std::uint64_t seed) {
  Stream stream(seed);
  Lanes damage{};
  for_each_block<false>(data, bytes, [&](const Lanes& block, const Lanes& mask) {
    Lanes expected;
    stream.next(expected);
    damage |= (block ^ expected) & mask;
  });
  return is_zero(damage);
}

FARHEAP_WIDEST_VECTORS bool advance(char* data, std::size_t bytes, std::uint64_t from,
                                    std::uint64_t to) {
  Stream before(from);
  Stream after(to);
  Lanes damage{};
  for_each_block<true>(data, bytes, [&](Lanes& block, const Lanes& mask) {
    Lanes expected;
    Lanes wanted;
    before.next(expected);
    after.next(wanted);
    damage |= (block ^ expected) & mask;
    block ^= (expected ^ wanted) & mask;
  });
  return is_zero(damage);
}

FARHEAP_WIDEST_VECTORS void fill(char* data, std::size_t bytes, std::uint64_t seed) {
  Stream stream(seed);
  for_each_block<true>(data, bytes, [&](Lanes& block, const Lanes& mask) {
    Lanes wanted;
    stream.next(wanted);
    block = (block & ~mask) | (wanted & mask);
  });
}

}  // namespace

void fill_content(std::span<char> value, std::uint64_t seed) {
  fill(value.data(), value.size(), seed);
}

bool content_matches(std::string_view value, std::uint64_t seed) {
  return matches(value.data(), value.size(), seed);
}

bool advance_content(std::span<char> value, std::uint64_t from, std::uint64_t to) {
  return advance(value.data(), value.size(), from, to);
}

}  // namespace farheap::bench
