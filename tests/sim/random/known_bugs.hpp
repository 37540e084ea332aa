// The known issues that `--losses` can reach. Both need an operator's word, since no node could
// tell their histories from harmless ones. So each counts only once the pool has waited for that
// word.
#pragma once

#include "sim/random/nemesis.hpp"

namespace farheap::sim {

/// Whether every server and etcd have lost the heap. Its name would then open as a new one.
/// `Rollback.KnownBugAHeapThatEveryNodeHasLostOpensEmpty` shows that.
bool has_lost_every_trace(Simulation& simulation, const Nemesis& nemesis);

/// Lets the shards that are left only on an old disk lose the saves that it may lack, and
/// returns whether there are any. `DiskWithNoTwin.KnownBug*` show
/// it.
bool expect_old_values(Simulation& simulation, const Nemesis& nemesis);

}  // namespace farheap::sim
