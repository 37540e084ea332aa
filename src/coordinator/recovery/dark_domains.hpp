// Remembers the other failure domains of a pool that is down to one.
//
// Their servers hold no copy once the repairs have ended, and would leave the roster. The pool
// would then pass for a healthy one of one domain. So the claim and every roll list them, until
// they return, are replaced or are forgotten.
#pragma once

#include "coordinator/state/pool.hpp"
#include "protocol/roll.hpp"

namespace farheap::coordinator {

/// Servers that are down count too, while they may return.
bool has_several_domains(Roster& roster);

/// Keeps those servers on the roster. Call it with each tick.
void watch_dark_domains(Pool& pool);
void attach_dark_domains(Pool& pool, protocol::Roll& roll);
/// For a new leader, before it takes in the list of forgotten servers.
void learn_dark_domains(Pool& pool, const protocol::Roll& newest);

}  // namespace farheap::coordinator
