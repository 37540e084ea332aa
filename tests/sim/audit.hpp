// What must hold once the faults have stopped. Failures go to the world's list of violations.
#pragma once

#include "sim/simulation.hpp"

namespace farheap::sim {

/// Every call must end, and every shard must get two complete copies. Then a new owner reads and
/// counts everything, the copies must be equal, and no tombstone, space or credit may have leaked.
void audit(Simulation& simulation);
/// Only as far as the reads, for a heap of which an operator has given up a shard.
void audit_reads(Simulation& simulation);

}  // namespace farheap::sim
