// What must hold once the faults have stopped. Failures go to the world's list of violations.
#pragma once

#include "sim/simulation.hpp"

namespace farheap::sim {

/// Every call must end, and every shard must get two complete copies. Then a new owner reads and
/// counts everything, the copies must be equal, and no tombstone, space or credit may have leaked.
/// The `doomed` shards may be lost instead, and are then only read.
void audit(Simulation& simulation, ShardSet doomed = {});

}  // namespace farheap::sim
