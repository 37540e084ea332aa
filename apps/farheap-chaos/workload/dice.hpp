// Seeded choices. Each thread or task has its own.
#pragma once

#include <array>
#include <cstdint>
#include <random>

namespace farheap::chaos {

class Dice {
 public:
  Dice(std::uint64_t seed, std::uint64_t stream) {
    std::seed_seq seeds{seed, seed >> 32, stream, stream >> 32};
    engine_.seed(seeds);
  }

  std::uint32_t below(std::size_t limit) { return static_cast<std::uint32_t>(engine_() % limit); }
  std::uint32_t between(std::uint32_t low, std::uint32_t high) {
    return low + below(high - low + 1);
  }
  bool one_in(std::size_t chances) { return below(chances) == 0; }

  /// One of a few keys that all threads fight over, one that this thread used lately and whose
  /// write-back may be in flight, or any, which is most likely remote.
  std::uint32_t key(std::uint32_t keys) {
    if (one_in(5)) return below(kHotKeys) % keys;
    std::uint32_t& recent = recent_.at(below(recent_.size()));
    if (!one_in(3)) recent = below(UINT32_MAX);
    return recent % keys;
  }

 private:
  static constexpr std::uint32_t kHotKeys = 8;

  std::mt19937_64 engine_;
  std::array<std::uint32_t, 32> recent_{};
};

}  // namespace farheap::chaos
