// Fixed sequences of accesses, to be played against the product and against a simulation.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace farheap::bench {

struct Workload {
  struct Step {
    std::uint32_t key;
    std::uint32_t bytes : 31;  ///< The value's size after this step.
    bool writes : 1;
  };

  /// main, flat, shifting, recent, scans or drifting. Throws `InvalidArgument` for another name.
  static Workload generate(const std::string& name, std::uint64_t data_bytes, std::size_t steps);
  /// Reads big-endian 32-bit keys, plain or compressed with xz. Values are sized to add up to
  /// `data_bytes`, but their mean is at most 4 KiB.
  static Workload from_trace(const std::string& path, std::uint64_t data_bytes);

  std::string name;
  /// A write of each key from zero up, in no particular order.
  std::vector<Step> load;
  std::vector<Step> steps;
  /// Steps before this one only warm the cache.
  std::size_t first_counted = 0;
};

}  // namespace farheap::bench
