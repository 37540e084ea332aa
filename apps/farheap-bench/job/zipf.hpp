// Draws ranks from an exact Zipf law, in constant time and about 8 KiB.
//
// Ranks are grouped into bands about a sixteenth as wide as their first rank. An alias table picks
// a band as if all its ranks were as likely as its first, and a rank within it is then kept with
// the ratio of its true weight to that. Nineteen draws in twenty are kept without computing it.
#pragma once

#include <cstdint>
#include <vector>

#include "base/branch_free.hpp"
#include "harness/random.hpp"

namespace farheap::bench {

class Zipf {
 public:
  /// Rank r, counted from zero, has weight 1 / (r + 1)^exponent. An exponent of zero is uniform.
  Zipf(std::uint64_t ranks, double exponent);

  std::uint64_t draw(Random& random) const {
    while (true) {
      const auto [column, coin] = random.split(bands_.size());
      const Band& own = bands_[column];
      const Band& band = bands_[choose<std::uint64_t>(coin < own.own_share, column, own.alias)];
      const auto [offset, trial] = random.split(band.width);
      if (trial <= band.sure_share || keeps(band, offset, trial)) return band.first + offset;
    }
  }

 private:
  struct Band {  // Shares are fractions of 2^64.
    std::uint64_t first;
    std::uint64_t sure_share;
    std::uint64_t own_share;
    std::uint32_t width;
    std::uint32_t alias;
  };

  std::uint64_t kept_share(const Band& band, std::uint64_t offset) const;
  bool keeps(const Band& band, std::uint64_t offset, std::uint64_t trial) const;
  void fill_aliases(std::vector<double> weights);

  double exponent_;
  std::vector<Band> bands_;
};

}  // namespace farheap::bench
