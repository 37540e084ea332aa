// How many `ErrorsUnheard` cover the running task, or the thread outside any. The scheduler
// switches it with the task.
#pragma once

namespace farheap::runtime {

constinit inline thread_local int unheard_scopes = 0;

}  // namespace farheap::runtime
