// Runs a job whose plan is a group-by or a top-k.
//
// Each thread has a reducer of its own. It takes in resident and fetched objects, and merges the
// states that the servers send. The threads' reducers are merged at the end.
#pragma once

#include <cstddef>

#include "frame/query/job.hpp"

namespace farheap::frame {

/// Gives the reducer's final state.
agents::Columns reduce(const Job& job);

/// The same, but a reducer that outgrows `limit_bytes` hands its state to `spill`, on any thread,
/// and starts afresh. The answer is then the merge of all that was spilled and what is returned.
agents::Columns reduce(const Job& job, std::size_t limit_bytes,
                       FunctionRef<void(const agents::Columns& state)> spill);

}  // namespace farheap::frame
