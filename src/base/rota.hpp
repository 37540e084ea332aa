// Spreads a periodic look at many things that only wait over several rounds.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

namespace farheap {

/// A few things all have a turn in each round. Of more, each has one in every 16 rounds at least.
class Rota {
 public:
  void begin_round() {
    const std::uint64_t things = std::exchange(asked_, 0);
    period_ = std::bit_floor(std::clamp<std::uint64_t>(things / kFewestTurns, 1, kLongestPeriod));
    ++round_;
  }

  /// Ask once in a round for each thing.
  bool is_turn_of(std::uint64_t id) {
    ++asked_;
    return id % period_ == round_ % period_;
  }

 private:
  static constexpr std::uint64_t kFewestTurns = 4;
  static constexpr std::uint64_t kLongestPeriod = 16;

  std::uint64_t round_ = 0;
  std::uint64_t period_ = 1;
  std::uint64_t asked_ = 0;
};

}  // namespace farheap
