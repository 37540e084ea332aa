// The known issues that `--losses` can reach. Both need an operator's word, since no node could
// tell their histories from harmless ones. So each counts only once the pool has waited for that
// word.
#pragma once

#include "sim/random/nemesis.hpp"

namespace farheap::sim {

/// Whether every server and etcd have lost the heap. Its name would then open as a new one.
/// `Rollback.LimitAHeapThatEveryNodeHasLostOpensEmpty` shows that.
bool has_lost_every_trace(Simulation& simulation, const Nemesis& nemesis);

/// Whether some shard stays unchecked, since only an old or damaged disk has it.
bool waits_on_old_disk(Simulation& simulation, const Nemesis& nemesis);

/// Lets those shards lose the saves that the disk may lack, unless etcd has counted one that it
/// does lack. Returns whether it did. `DiskWithNoTwin.Limit*` show it.
bool expect_unnoted_saves_lost(Simulation& simulation, const Nemesis& nemesis);

}  // namespace farheap::sim
