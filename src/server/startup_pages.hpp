// The code and constants that only the start of a process uses.
#pragma once

namespace farheap::server {

/// Unmaps the pages that the program and its libraries only read, if they are still those of their
/// files. Those in use come back when they are touched. `MemoryPlan` has no room for the rest. It
/// affects the whole process.
void drop_startup_pages();

}  // namespace farheap::server
