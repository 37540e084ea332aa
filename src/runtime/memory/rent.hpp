// What an object must do to stay resident, by its size.
//
// Misses of small objects cost much the same, so one that takes half the room earns it with half
// the uses. Where all sizes are alike, this is plain S3-FIFO.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

struct Rent {
  bool is_covered_by(std::uint32_t state) const { return (state & State::kUses) >= due(); }
  std::uint32_t paid_from(std::uint32_t state) const {
    return state - std::min(state & State::kUses, due());
  }
  std::uint32_t due() const { return uses * State::kUseUnit; }

  /// For another turn in the main queue.
  std::uint8_t uses = 1;
  /// Whether it gets a ghost if it leaves.
  bool remembered = true;
};

class Rents {
 public:
  /// The room that an entry takes, for each miss that it can save.
  static float burden_of(std::size_t entry_bytes) {
    const auto bytes = static_cast<float>(entry_bytes);
    return bytes / (kBytesWorthOneMiss + bytes);
  }

  /// Fractions are settled by the dice.
  Rent draw(float burden, std::uint16_t dice) const {
    const float weight =
        std::clamp(burden / usual_.load(std::memory_order_relaxed), kLightest, kHeaviest);
    const float chance = static_cast<float>(dice) * 0x1p-16F;
    return {static_cast<std::uint8_t>(weight + chance), chance * weight < 1};
  }
  /// Learns what is usual from entries that are new. A lost update does no harm.
  void learn(float total_burden, std::size_t entries) {
    const float usual = usual_.load(std::memory_order_relaxed);
    usual_.store(
        ((usual * kMemoryEntries) + total_burden) / (kMemoryEntries + static_cast<float>(entries)),
        std::memory_order_relaxed);
  }

 private:
  /// Moving this many bytes costs as much as a miss does besides.
  static constexpr float kBytesWorthOneMiss = 2048;
  static constexpr float kLightest = 0.25F;
  static constexpr float kHeaviest = 3;
  static constexpr float kMemoryEntries = 512;

  std::atomic<float> usual_{0.5F};
};

}  // namespace farheap::runtime
