// For calls that take no write pin, and so would slip past an atomic group or a guard unnoticed.
#pragma once

#include <atomic>

namespace farheap::detail {

/// Set by this process's first group, so that other programs never look further.
extern constinit std::atomic<bool> any_group_has_run;
void require_outside_group_slowly();

/// Throws `UsageError` in the body of a group.
inline void require_outside_group() {
  if (any_group_has_run.load(std::memory_order_relaxed)) [[unlikely]]
    require_outside_group_slowly();
}

/// For a call that may have to save first. It throws `UsageError` under a write guard even if there
/// is nothing to save, so that a program's first test shows it.
void require_no_write_guard();

}  // namespace farheap::detail
