// Makes room for a repair whose shard is too large for any server, though their room adds up.
// A server that waits to stop gets the same help.
#pragma once

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Moves other shards off one server until a stranded shard would fit there, if that can be done.
/// Call it only while no transfer is under way, since it trusts the servers' reports.
/// Returns whether it began any move.
bool clear_room_for_a_repair(Pool& pool);

}  // namespace farheap::coordinator
