// Spares a shard its repair when the server that it lost comes back with its copy.
//
// The member that took that server's place is its *substitute*. It takes writes at once, but pulls
// nothing while the server is expected back. A server that returns gets its place again, and pulls
// only what it missed. Both are done only beside a complete member that is well, so neither changes
// which writes the shard's copies hold between them.
#pragma once

#include <set>

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

bool is_expected_back(const Server& server, Instant now);

/// A server that has just come back with an ousted copy, and can be `survivor`'s twin again. Zero
/// if there is none.
ServerId find_returned_server(const Pool& pool, const Heap& heap, ShardIndex index,
                              const protocol::Shard& shard, const Server& survivor);

/// Whether there may soon be one, and each saved write would then be on two servers. If a member
/// runs short of room for tombstones, such servers are put in `no_longer_awaited` instead.
bool awaits_return(const Pool& pool, const Heap& heap, ShardIndex index,
                   const protocol::Shard& shard, std::set<ServerId>& no_longer_awaited);
void stop_awaiting(Pool& pool, Server& server);

}  // namespace farheap::coordinator
