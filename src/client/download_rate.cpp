#include "client/download_rate.hpp"

#include <algorithm>
#include <chrono>

#include "base/units.hpp"

namespace farheap::client {
namespace {

constexpr Duration kCrawlsAfter = std::chrono::seconds(1);
/// At this rate the largest value takes four seconds.
constexpr double kCrawlingBytesPerS = 16 * kMiB;
/// The time of a shorter answer is mostly its round trip.
constexpr std::uint64_t kLeastMeasuredBytes = kMiB;
constexpr Duration kRateStandsFor = std::chrono::seconds(60);
constexpr int kFarFasterRatio = 8;

}  // namespace

void DownloadRate::restart(std::uint64_t received_bytes, Instant now) {
  start_bytes_ = received_bytes;
  started_at_ = now;
  first_bytes_at_.reset();
  crawls_ = false;
}

void DownloadRate::note(std::uint64_t received_bytes, Instant now) {
  const std::uint64_t bytes = received_bytes - std::min(received_bytes, start_bytes_);
  if (bytes == 0) return;
  first_bytes_at_ = first_bytes_at_.value_or(now);
  // The server may have had to think before that.
  const bool is_long = now - *first_bytes_at_ >= kCrawlsAfter;
  if (bytes < kLeastMeasuredBytes && !is_long) return;
  const std::chrono::duration<double> time =
      std::max(now - (is_long ? *first_bytes_at_ : started_at_), Duration(1));
  bytes_per_s_ = static_cast<double>(bytes) / time.count();
  measured_at_ = now;
  crawls_ = is_long && bytes_per_s_ < kCrawlingBytesPerS;
}

bool DownloadRate::is_known(Instant now) const {
  return measured_at_ && now - *measured_at_ < kRateStandsFor;
}

bool DownloadRate::is_far_above(const DownloadRate& other) const {
  return bytes_per_s_ > kFarFasterRatio * other.bytes_per_s_;
}

}  // namespace farheap::client
