// For calls that go step by step, and keep their earlier steps if a later one fails.
#pragma once

#include "farheap/detail/whole_call.hpp"
#include "farheap/errors.hpp"

namespace farheap::detail {

/// Throws `OutcomeUnknown`.
[[noreturn]] void throw_partly_done(const Unavailable& cause);

/// Calls `run(stepped)`, which calls `stepped()` after each change. From the first on, the call
/// cannot simply be repeated, so `Unavailable` becomes `OutcomeUnknown`.
template <class Run>
void run_in_steps(Run run) {
  const WholeCall whole;
  bool has_stepped = false;
  try {
    run([&has_stepped] { has_stepped = true; });
  } catch (const Unavailable& cause) {
    if (has_stepped) throw_partly_done(cause);
    throw;
  }
}

}  // namespace farheap::detail
