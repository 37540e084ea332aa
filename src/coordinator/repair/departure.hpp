// Decides when a server that has been asked to stop may go.
//
// One with a disk keeps its copies, and substitutes take its places until it is back. It goes once
// each copy has a complete and sound twin that stays, so a whole failure domain may go together.
//
// Any other is drained first, as soon as the others have the room. One with no disk never goes with
// a copy, unless that shard is lost beyond doubt. If the pool is too small to take its shards, it
// waits for another server.
#pragma once

#include <string>

#include "coordinator/repair/repair.hpp"
#include "coordinator/repair/twin_checks.hpp"

namespace farheap::coordinator {

/// Whether the other servers can hold two copies of everything.
bool pool_can_spare(Pool& pool, const Server& leaver);
/// Whether the pool would also keep its repair headroom, and so refuse no allocation.
bool pool_can_easily_spare(Pool& pool, const Server& leaver);

/// Whether its drain has long had none but shards left that no server will take.
bool drain_lacks_room(const Pool& pool, const Server& server);

/// Why the server may have copies that the catalog does not count, or nothing. No drain moves
/// those.
std::string dispute_over_copies(Pool& pool, const Server& server);

/// Takes the departure a step further. Returns what it waits for, or nothing if the server may go
/// once all changes so far are stored.
std::string advance_departure(Pool& pool, Repairer& repairer, TwinChecks& checks, Server& leaver);

}  // namespace farheap::coordinator
