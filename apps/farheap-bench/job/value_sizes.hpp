// Log-normal value sizes, as a function of a hash, so that no table of sizes is needed.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace farheap::bench {

class ValueSizes {
 public:
  ValueSizes(double mean_bytes, double sigma);

  /// The quantile that `hash` picks: interpolated in the body, and computed in the two tails.
  std::uint32_t of(std::uint64_t hash) const {
    const std::size_t step = hash >> (64 - kStepBits);
    if (step == 0 || step == kSteps - 1) [[unlikely]]
      return in_tail(hash);
    const float within = static_cast<float>(hash & 0xffff) * 0x1p-16F;
    return static_cast<std::uint32_t>(edges_[step] + (within * (edges_[step + 1] - edges_[step])));
  }

 private:
  static constexpr int kStepBits = 10;
  static constexpr std::size_t kSteps = std::size_t{1} << kStepBits;

  double quantile(double fraction) const;
  std::uint32_t in_tail(std::uint64_t hash) const;

  double mu_;
  double sigma_;
  std::array<float, kSteps> edges_{};
};

}  // namespace farheap::bench
