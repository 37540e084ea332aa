// Seeded random numbers that are cheap enough for a measured path.
#pragma once

#include <cmath>
#include <cstdint>

namespace farheap::bench {

/// A bijection that scatters its input (SplitMix64's finaliser).
constexpr std::uint64_t scatter(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

/// The inverse of `scatter`.
constexpr std::uint64_t gather(std::uint64_t x) {
  x = (x ^ (x >> 31) ^ (x >> 62)) * 0x319642b2d24d8ec3;
  x = (x ^ (x >> 27) ^ (x >> 54)) * 0x96de1b173f119089;
  return x ^ (x >> 30) ^ (x >> 60);
}
static_assert(gather(scatter(0xfedcba9876543210)) == 0xfedcba9876543210);

class Random {
 public:
  /// A uniform number below some bound, and an independent fraction of 2^64.
  struct Split {
    std::uint64_t whole;
    std::uint64_t fraction;
  };

  explicit Random(std::uint64_t seed) : state_(scatter(seed + kStep)) {}

  std::uint64_t next() { return scatter(state_ += kStep); }
  Split split(std::uint64_t bound) {
    const __uint128_t product = __uint128_t{next()} * bound;
    return {static_cast<std::uint64_t>(product >> 64), static_cast<std::uint64_t>(product)};
  }
  std::uint64_t below(std::uint64_t bound) { return split(bound).whole; }
  /// In [0, 1).
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  /// The gap between two Poisson arrivals.
  double exponential(double mean) { return -mean * std::log(1 - unit()); }

 private:
  static constexpr std::uint64_t kStep = 0x9e3779b97f4a7c15;

  std::uint64_t state_;
};

}  // namespace farheap::bench
