// For calls that go step by step, and keep their earlier steps if a later one fails.
#pragma once

#include <cstddef>

#include "farheap/detail/whole_call.hpp"
#include "farheap/errors.hpp"

namespace farheap::detail {

/// Throws `PartlyDone`.
[[noreturn]] void throw_partly_done(const Error& cause, std::size_t steps);

/// Calls `run(stepped)`, which calls `stepped()` after each change. From the first on, the call
/// cannot simply be repeated, so `Unavailable`, or another heap's `HandedOver`, becomes
/// `PartlyDone`.
template <class Run>
void run_in_steps(Run run) {
  const WholeCall whole;
  std::size_t steps = 0;
  try {
    run([&steps] { ++steps; });
  } catch (const Unavailable& cause) {
    if (steps != 0) throw_partly_done(cause, steps);
    throw;
  } catch (const HandedOver& cause) {
    if (steps != 0) throw_partly_done(cause, steps);
    throw;
  } catch (const PartlyDone& inner) {
    throw OutcomeUnknown(inner.what());  // Its count is that of a call within one step.
  }
}

}  // namespace farheap::detail
