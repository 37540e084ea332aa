// Makes a flash device misbehave, for tests. Every fault passes: the same request then succeeds.
#pragma once

#include <functional>
#include <memory>

#include "base/clock.hpp"
#include "server/flash/flash_device.hpp"

namespace farheap::server {

class FaultyFlash final : public FlashDevice {
 public:
  struct Faults {
    /// So many requests in a hundred fail. As many reads give other bytes, and as many requests
    /// are held.
    std::uint32_t percent = 0;
    Duration longest_delay = std::chrono::milliseconds(20);
    std::uint64_t seed = 0;
  };

  FaultyFlash(FlashDevice& sound, const Faults& faults, std::function<Instant()> clock)
      : sound_(sound), faults_(faults), clock_(std::move(clock)) {}

  std::uint64_t bytes() const override { return sound_.bytes(); }
  std::unique_ptr<FlashQueue> open_queue() override;

 private:
  FlashDevice& sound_;
  Faults faults_;
  std::function<Instant()> clock_;
};

}  // namespace farheap::server
