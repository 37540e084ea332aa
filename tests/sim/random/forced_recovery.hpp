// etcd is restored while some servers are out of reach, an operator forces the recovery, and the
// servers then return. Nothing is destroyed, so nothing may be lost, and no heap may stay frozen.
#pragma once

#include "sim/random/seed_run.hpp"
#include "sim/simulation.hpp"

namespace farheap::sim {

SeedResult run_forced_recoveries(Simulation& simulation, const Mode& mode);

}  // namespace farheap::sim
