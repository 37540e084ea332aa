// The questions that the benchmark asks about the trips, through the public API.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "scenarios/dataframe/trips.hpp"

namespace farheap::bench {

struct Step {
  std::string_view name;
  /// Returns how many parts of the answer were wrong. `trips` is a view of all of `data.trips`.
  std::uint64_t (*run)(const FrameView& trips, const Trips& data);
};

/// The taxi analysis. Its first step is the filtered aggregate.
std::span<const Step> analysis_steps();
/// A sort, a group-by and a join whose intermediates and results have a row for most trips.
std::span<const Step> spilling_steps();

}  // namespace farheap::bench
