// Naming a field costs a hundred times as much as scanning past it. So a run of values is only
// copied, and waits. Whoever is about to free an object first looks for it in the runs that wait.
#pragma once

#include "farheap/object_id.hpp"

namespace farheap::containers {

/// Makes each `detail::KeptNames` that has been given a field on the object name it.
void name_in_waiting_runs(ObjectId object);

}  // namespace farheap::containers
