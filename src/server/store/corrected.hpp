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
    std::uint8_t checks = 0;
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kChecksOfByte.size(); ++i) {
      const auto half = static_cast<std::uint64_t>(data >> (i / 8 * 64));
      checks ^= kChecksOfByte[i][static_cast<std::uint8_t>(half >> (i % 8 * 8))];
    }
    return data | (Word{checks} << kDataBits);
  }

  static Word decode(Word word) {
    if (has_odd_parity(word)) [[unlikely]] {
      return correct(word);
    }
    return word & kData;
  }

 private:
  static constexpr Word kData = (Word{1} << kDataBits) - 1;
  /// Each data bit is covered by its own set of two or more checks, and the last check makes the
  /// word's parity even. A word's checks are the exclusive or of those of its bytes.
  static constexpr auto kChecksOfByte = [] {
    std::array<std::array<std::uint8_t, 256>, (kDataBits + 7) / 8> checks{};
    int bit = 0;
    for (unsigned set = 1; set < kBits; ++set) {
      if (std::has_single_bit(set)) continue;
      const unsigned all = set | (has_odd_parity(set) ? 0 : 1U << kChecks);
      const unsigned value = 1U << (bit % 8);
      auto& of_byte = checks[bit++ / 8];
      for (unsigned lower = 0; lower < value; ++lower)
        of_byte[value + lower] = of_byte[lower] ^ all;
    }
    return checks;
  }();

  [[gnu::cold, gnu::noinline, gnu::const]] static Word correct(Word word) {
    for (int bit = 0; bit < kDataBits; ++bit) {
      const Word mended = word ^ (Word{1} << bit);
      if (encode(mended & kData) == mended) return mended & kData;
    }
    return word & kData;
  }
};

/// These two are for a number that needs all of its 64 bits, and so has its checks elsewhere.
inline std::uint8_t checks_of(std::uint64_t number) {
  using Code = Hamming<__uint128_t>;
  return static_cast<std::uint8_t>(Code::encode(number) >> Code::kDataBits);
}
inline std::uint64_t corrected_by(std::uint8_t checks, std::uint64_t number) {
  using Code = Hamming<__uint128_t>;
  return static_cast<std::uint64_t>(
      Code::decode((__uint128_t{checks} << Code::kDataBits) | number));
}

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
