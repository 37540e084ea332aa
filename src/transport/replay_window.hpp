// Remembers which recent counters have been accepted, so that none is accepted twice.
// A counter that has fallen out of the window is refused.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace farheap::transport {

class ReplayWindow {
 public:
  /// A message is accepted if fewer than this many later ones have passed it.
  static constexpr std::uint64_t kSpan = 960;

  bool is_fresh(std::uint64_t counter) const {
    if (counter > newest_) return true;
    return newest_ - counter < kSpan && (words_[counter / 64 % kWords] & bit(counter)) == 0;
  }

  /// Only for a fresh counter whose message has authenticated.
  void accept(std::uint64_t counter) {
    if (counter > newest_) {
      const std::uint64_t entered = std::min((counter / 64) - (newest_ / 64), kWords);
      for (std::uint64_t i = 1; i <= entered; ++i) words_[((newest_ / 64) + i) % kWords] = 0;
      newest_ = counter;
    }
    words_[counter / 64 % kWords] |= bit(counter);
  }

 private:
  /// One more than the span needs, because the newest word is only partly used.
  static constexpr std::uint64_t kWords = (kSpan / 64) + 1;
  static constexpr std::uint64_t bit(std::uint64_t counter) {
    return std::uint64_t{1} << (counter % 64);
  }

  std::uint64_t newest_ = 0;
  std::array<std::uint64_t, kWords> words_{};
};

}  // namespace farheap::transport
