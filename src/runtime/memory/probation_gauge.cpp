#include "runtime/memory/probation_gauge.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// In the main queue, the longest probation's memory would spare about 1.5% of the misses.
constexpr double kReuseForShortest = 0.015;
constexpr double kReuseForLongest = 0.03;
constexpr std::size_t kBytesPerSampledObject = 64;
constexpr std::size_t kLeastKeysPerSample = 16;
constexpr std::uint64_t kSamplesPerRevision = 1024;
// It grows at once, and shrinks by this much of the way at each revision.
constexpr double kShrinkingStep = 0.3;

}  // namespace

void ProbationGauge::follow_limit(std::size_t limit_bytes) {
  const auto bytes = static_cast<std::size_t>(static_cast<double>(limit_bytes) * kLongestShare);
  longest_bytes_ = bytes;
  sample_mask_ =
      std::bit_floor(std::max(bytes / kBytesPerSampledObject / kSamples, kLeastKeysPerSample)) - 1;
}

std::uint32_t ProbationGauge::swept_kib() const {
  return static_cast<std::uint32_t>(swept_bytes_.load(std::memory_order_relaxed) / kKiB);
}

void ProbationGauge::remember(std::uint64_t hash) {
  samples_[hash % kSamples].store((hash >> 32 << 32) | swept_kib(), std::memory_order_relaxed);
}

void ProbationGauge::recall(std::uint64_t hash) {
  std::atomic<std::uint64_t>& place = samples_[hash % kSamples];
  const std::uint64_t sample = place.load(std::memory_order_relaxed);
  if (sample >> 32 != hash >> 32) return;
  place.store(0, std::memory_order_relaxed);
  const std::uint32_t kib_since = swept_kib() - static_cast<std::uint32_t>(sample);
  const double bytes_cut = (1 - (share() / kLongestShare)) * static_cast<double>(longest_bytes_);
  if (static_cast<double>(kib_since * kKiB) < bytes_cut) reuses_ += sample_mask_ + 1;
}

void ProbationGauge::note_swept(std::size_t bytes, std::size_t objects, std::size_t used_again) {
  swept_bytes_ += bytes;
  reuses_ += used_again;
  const std::uint64_t enough = kSamplesPerRevision * (sample_mask_ + 1);
  std::uint64_t counted = objects_ += objects;
  if (counted < enough || !objects_.compare_exchange_strong(counted, 0)) return;
  const double reuse = static_cast<double>(reuses_.exchange(0)) / static_cast<double>(counted);
  const double wanted =
      kLongestShare *
      std::clamp((reuse - kReuseForShortest) / (kReuseForLongest - kReuseForShortest), 0.0, 1.0);
  share_ = std::max(wanted, std::lerp(share(), wanted, kShrinkingStep));
}

}  // namespace farheap::runtime
