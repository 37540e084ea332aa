// Carries `server forget` from one leader to the next, in the claim and in every roll.
//
// A server's return undoes it, and an old etcd would not know of that. So a new leader takes the
// list only from the roll that its check has found to be the newest.
#pragma once

#include <string>

#include "coordinator/state/roster.hpp"

namespace farheap::coordinator {

void forget(Roster& roster, Server& server);

/// For `Roll::kForgotten`. Empty if no server is.
std::string list_forgotten(Roster& roster);

/// Forgets those that the roll lists, unless they are heard.
void forget_again(Roster& roster, const protocol::Roll& newest);

}  // namespace farheap::coordinator
