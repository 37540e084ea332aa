// Decides how long probation is, by how many misses the longest one would spare.
//
// That is the share of new objects that are used again while they are in probation, or that are
// missed so soon after they have left that the longest would still have had them. A sample of the
// keys gives the second part. Neither depends on the present length, so the length does not swing.
// Every call is thread-safe, and a lost update does no harm.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"

namespace farheap::runtime {

class ProbationGauge {
 public:
  /// Of the bytes that are resident.
  static constexpr double kLongestShare = 0.05;

  void follow_limit(std::size_t limit_bytes);

  /// From 0, when length would gain nothing, to `kLongestShare`.
  double share() const { return share_.load(std::memory_order_relaxed); }

  /// An object has left probation unused.
  void note_leaving(std::uint64_t hash) {
    if (is_sampled(hash)) remember(hash);
  }
  /// An object has come back.
  void note_return(std::uint64_t hash) {
    if (is_sampled(hash)) recall(hash);
  }
  /// A block of probation has been swept.
  void note_swept(std::size_t bytes, std::size_t objects, std::size_t used_again);

 private:
  static constexpr std::size_t kSamples = 4096;

  // The index takes a hash's low bits, and shards its top ones.
  bool is_sampled(std::uint64_t hash) const {
    return (hash >> 24 & sample_mask_.load(std::memory_order_relaxed)) == 0;
  }
  std::uint32_t swept_kib() const;
  void remember(std::uint64_t hash);
  void recall(std::uint64_t hash);

  std::atomic<std::uint64_t> sample_mask_{0};
  std::atomic<std::size_t> longest_bytes_{0};
  std::atomic<double> share_{kLongestShare};

  alignas(kCacheLineBytes) std::atomic<std::uint64_t> swept_bytes_{0};
  /// Since the share was last revised.
  std::atomic<std::uint64_t> objects_{0};
  std::atomic<std::uint64_t> reuses_{0};
  /// Each has half of a hash, and `swept_kib` as it was when that object left.
  alignas(kCacheLineBytes) std::array<std::atomic<std::uint64_t>, kSamples> samples_{};
};

}  // namespace farheap::runtime
