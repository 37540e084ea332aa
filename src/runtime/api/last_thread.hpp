#pragma once

namespace farheap::runtime {

/// Has the process exit when the program's last thread ends, though runtimes still have theirs.
/// Call it once, at the start.
void exit_with_last_thread();

}  // namespace farheap::runtime
