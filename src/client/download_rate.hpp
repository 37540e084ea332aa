// How fast one server's long answers arrive.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.hpp"

namespace farheap::client {

class DownloadRate {
 public:
  /// The wait for the next frame starts. Both take the link's count of received bytes.
  void restart(std::uint64_t received_bytes, Instant now);
  /// More of that frame has arrived.
  void note(std::uint64_t received_bytes, Instant now);

  bool crawls() const { return crawls_; }
  bool is_known(Instant now) const;
  /// While the other's present frame was arriving.
  bool was_measured_beside(const DownloadRate& other) const {
    return measured_at_ > other.first_bytes_at_;
  }
  bool is_far_above(const DownloadRate& other) const;

 private:
  std::uint64_t start_bytes_ = 0;
  Instant started_at_;
  std::optional<Instant> first_bytes_at_;
  double bytes_per_s_ = 0;
  std::optional<Instant> measured_at_;
  bool crawls_ = false;
};

}  // namespace farheap::client
