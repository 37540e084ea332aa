// How many uses an object needs in order to stay resident, by its size.
//
// Misses of small objects cost much the same, so one that takes half the room needs half the uses.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

struct KeepRule {
  bool is_met_by(std::uint32_t state) const { return (state & State::kUses) >= needed(); }
  /// The state with those uses taken off.
  std::uint32_t spend_uses(std::uint32_t state) const {
    return state - std::min(state & State::kUses, needed());
  }
  std::uint32_t needed() const { return uses * State::kUseUnit; }

  /// For another turn in the main queue.
  std::uint8_t uses;
};

class SizeBias {
 public:
  /// The room that an entry takes, for each miss that it can save.
  static float weight_of(std::size_t entry_bytes) {
    const auto bytes = static_cast<float>(static_cast<std::int64_t>(entry_bytes));
    return bytes / (kBytesWorthOneMiss + bytes);
  }

  /// A count in proportion to the entry's weight. `random` rounds it up or down, to give the right
  /// mean.
  unsigned scale(float usual_count, std::size_t entry_bytes, std::uint16_t random) const {
    const float factor =
        std::clamp(weight_of(entry_bytes) / usual_weight(), kLeastFactor, kMostFactor);
    return static_cast<unsigned>((usual_count * factor) + (static_cast<float>(random) * 0x1p-16F));
  }
  float usual_weight() const { return usual_weight_.load(std::memory_order_relaxed); }
  /// Learns what is usual from entries that are new. A lost update does no harm.
  void learn(float total_weight, std::size_t entries) {
    const float usual = usual_weight();
    usual_weight_.store(
        ((usual * kMemoryEntries) + total_weight) / (kMemoryEntries + static_cast<float>(entries)),
        std::memory_order_relaxed);
  }

 private:
  /// Moving this many bytes costs as much as a miss does besides.
  static constexpr float kBytesWorthOneMiss = 2048;
  static constexpr float kLeastFactor = 0.25F;
  static constexpr float kMostFactor = 3;
  static constexpr float kMemoryEntries = 512;

  std::atomic<float> usual_weight_{0.5F};
};

}  // namespace farheap::runtime
