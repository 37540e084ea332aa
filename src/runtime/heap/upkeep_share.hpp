// How much of one thread's time goes to upkeep. See journal/upkeep-share.md.
//
// It is a share that grows with the pressure, whatever the length of the thread's turns. Between
// short turns the thread takes one step, and rests. Between long ones it takes many.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/clock.hpp"
#include "runtime/memory/pressure.hpp"
#include "runtime/partitions/turn.hpp"

namespace farheap::runtime {

class UpkeepShare {
 public:
  /// Keepers that fill the cores do all of the upkeep. Otherwise they help the background thread.
  enum class Role : std::uint8_t { kKeeper, kHelper };

  /// Call it once in each turn. True if the thread should take a step.
  bool begin(const Turn& turn, Role role, Pressure pressure) {
    // The heaps of one round share its time, which the upkeep of an earlier one may have passed.
    const Duration took = std::clamp(turn.now - std::exchange(ended_at_, turn.now),
                                     Duration::zero(), kLongestRest + (2 * usual_turn_));
    if (turn.is_idle) return true;
    usual_turn_ += (took - usual_turn_) / kTurnsInUsual;
    // Its queries are late already, if anyone's are.
    const bool is_catching_up = 2 * took > 3 * usual_turn_;
    return turn.now >= rests_until_ &&
           !(is_catching_up && role == Role::kHelper && pressure < kRateComesFirst);
  }
  /// After a step that did something. True if the thread should take another.
  bool goes_on(const Turn& turn, Role role, Pressure pressure, Instant now) {
    const Rests& rests = role == Role::kKeeper ? kKeepersRests : kHelpersRests;
    const int rest = rests.at(static_cast<std::size_t>(pressure));
    ended_at_ = now;
    rests_until_ = now + std::min(rest * (now - turn.now), kLongestRest);
    return !turn.is_idle &&
           now - turn.now < std::min(usual_turn_ / std::max(rest, 1), kLongestUpkeep);
  }

 private:
  /// By pressure: how many times as long as its upkeep took a busy thread then does none.
  using Rests = std::array<int, kFullPressure + 1>;
  static constexpr Rests kKeepersRests{6, 3, 2, 1};
  static constexpr Rests kHelpersRests{12, 12, 12, 10, 6, 3, 1};
  static constexpr Duration kLongestRest = std::chrono::microseconds(100);
  static constexpr Duration kLongestUpkeep = std::chrono::microseconds(300);
  static constexpr int kTurnsInUsual = 64;

  Instant ended_at_{};
  Instant rests_until_{};
  Duration usual_turn_{};
};

}  // namespace farheap::runtime
