// Latency histograms. Each is trivially copyable and belongs to one thread; merge them afterwards.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/clock.hpp"
#include "harness/report.hpp"

namespace farheap::bench {

inline double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline double to_ms(Duration time) { return to_seconds(time) * 1e3; }
inline double to_us(Duration time) { return to_seconds(time) * 1e6; }
inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

/// Each power of two of nanoseconds is cut into `2^kStepBits` buckets.
template <class Count, int kStepBits>
class BasicHistogram {
 public:
  void record(Duration latency) {
    const auto ns = static_cast<std::uint64_t>(std::max<Duration::rep>(latency.count(), 0));
    ++buckets_[bucket_of(std::min(ns, kLongestNs))];
    ++count_;
    max_ns_ = std::max(max_ns_, ns);
  }
  void merge(const BasicHistogram& other) {
    for (std::size_t i = 0; i < buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
    count_ += other.count_;
    max_ns_ = std::max(max_ns_, other.max_ns_);
  }

  std::uint64_t count() const { return count_; }
  double max_us() const { return static_cast<double>(max_ns_) / 1e3; }
  /// `quantile_us(0.99)` is the p99, interpolated within its bucket.
  double quantile_us(double fraction) const {
    double left = fraction * static_cast<double>(count_);
    for (std::size_t i = 0; i < buckets_.size(); ++i) {
      const auto here = static_cast<double>(buckets_[i]);
      if (here > 0 && left <= here) {
        const double ns = start_ns(i) + ((start_ns(i + 1) - start_ns(i)) * left / here);
        return std::min(ns / 1e3, max_us());
      }
      left -= here;
    }
    return max_us();
  }
  Report report() const {
    return Report()
        .set("p50_us", quantile_us(0.5))
        .set("p99_us", quantile_us(0.99))
        .set("p999_us", quantile_us(0.999))
        .set("max_us", max_us());
  }

 private:
  static constexpr int kRangeBits = 38;  // Over four minutes.
  static constexpr std::uint64_t kLongestNs = (std::uint64_t{1} << kRangeBits) - 1;

  static std::size_t bucket_of(std::uint64_t ns) {
    const int shift = std::max(static_cast<int>(std::bit_width(ns)) - kStepBits - 1, 0);
    return (static_cast<std::size_t>(shift) << kStepBits) + (ns >> shift);
  }
  static double start_ns(std::size_t bucket) {
    const std::size_t shift = std::max<std::size_t>(bucket >> kStepBits, 1) - 1;
    return static_cast<double>((bucket - (shift << kStepBits)) << shift);
  }

  std::array<Count, std::size_t{kRangeBits - kStepBits + 1} << kStepBits> buckets_{};
  std::uint64_t count_ = 0;
  std::uint64_t max_ns_ = 0;
};

/// Within 1%, in 32 KiB.
using Histogram = BasicHistogram<std::uint64_t, 7>;
/// Within 6%, in 2 KiB, for keeping many.
using CoarseHistogram = BasicHistogram<std::uint32_t, 4>;

}  // namespace farheap::bench
