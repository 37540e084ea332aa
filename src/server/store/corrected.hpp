// Words that survive one flipped bit, for what says where an object is and what it is.
//
// A key and a value have a checksum, and another copy to be mended from. A size, a version or a
// link is trusted before any of that, so it carries a Hamming code in its top bits. Reading it
// costs one test of parity.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace farheap::server {

template <class Word>
constexpr bool has_odd_parity(Word word) {
  if constexpr (sizeof(Word) > sizeof(std::uint64_t)) word ^= word >> 64;
  return __builtin_parityll(static_cast<std::uint64_t>(word)) != 0;
}

template <class Word>
class Hamming {
  static constexpr unsigned kBits = 8 * sizeof(Word);
  static constexpr int kChecks = std::countr_zero(kBits);

 public:
  /// 26 of 32, 57 of 64 and 120 of 128.
  static constexpr int kDataBits = kBits - kChecks - 1;

  static Word encode(Word data) {
    unsigned checks = 0;
#pragma GCC unroll 8
    for (int i = 0; i < kChecks; ++i) checks |= unsigned{has_odd_parity(data & kCovered[i])} << i;
    const Word word = data | (Word{checks} << kDataBits);
    return word | (Word{has_odd_parity(word)} << (kBits - 1));
  }

  static Word decode(Word word) {
    if (has_odd_parity(word)) [[unlikely]] {
      return correct(word);
    }
    return word & kData;
  }

 private:
  static constexpr Word kData = (Word{1} << kDataBits) - 1;
  /// Each data bit is covered by its own set of two or more checks.
  static constexpr auto kCovered = [] {
    std::array<Word, kChecks> covered{};
    int bit = 0;
    for (unsigned set = 1; set < kBits; ++set) {
      if (std::has_single_bit(set)) continue;
      for (int i = 0; i < kChecks; ++i) covered[i] |= Word{(set >> i) & 1} << bit;
      ++bit;
    }
    return covered;
  }();

  [[gnu::cold, gnu::noinline, gnu::const]] static Word correct(Word word) {
    for (int bit = 0; bit < kDataBits; ++bit) {
      const Word mended = word ^ (Word{1} << bit);
      if (encode(mended & kData) == mended) return mended & kData;
    }
    return word & kData;
  }
};

/// An atomic number of up to `Hamming<Word>::kDataBits`.
template <class Word>
class Corrected {
 public:
  explicit Corrected(Word data = 0) : word_(Hamming<Word>::encode(data)) {}

  Word load() const { return Hamming<Word>::decode(word_.load(std::memory_order_acquire)); }
  void store(Word data) { word_.store(Hamming<Word>::encode(data), std::memory_order_release); }

 private:
  std::atomic<Word> word_;
};

template <class Target>
class CorrectedPointer {
 public:
  Target* load() const { return std::bit_cast<Target*>(address_.load()); }
  void store(Target* target) { address_.store(std::bit_cast<std::uintptr_t>(target)); }

 private:
  Corrected<std::uintptr_t> address_;
};

}  // namespace farheap::server
