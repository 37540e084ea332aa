// One seed: a pool, and several runs of a program on one heap.
#pragma once

#include <cstdint>

namespace farheap::sim {

/// Prints the history, and ends the process with status 0 if it broke no promise. Unless `only_mix`
/// is empty, the program uses no other container. With `disks`, servers lose power too.
[[noreturn]] void run_seed_and_exit(std::uint64_t seed, const char* only_mix, bool disks);

}  // namespace farheap::sim
