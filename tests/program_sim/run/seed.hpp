// One seed: a pool, and several runs of a program on one heap.
#pragma once

#include <cstdint>

namespace farheap::sim {

struct Extras {
  /// Servers have disks, and lose power too.
  bool disks = false;
  /// A run that would have crashed ends in one of these ways instead, beside its threads.
  bool handovers = false;
  bool closes = false;
  bool exits = false;
  /// Each run has a `Storm`.
  bool storms = false;
  /// Roots are migrated beside their calls.
  bool migrations = false;
};

/// Prints the history, and ends the process with status 0 if it broke no promise. Unless `only_mix`
/// is empty, the program uses no other container.
[[noreturn]] void run_seed_and_exit(std::uint64_t seed, const char* only_mix, Extras extras);

}  // namespace farheap::sim
