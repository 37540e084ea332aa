// Interrupts a thread between any two instructions of the library, as it was released.
//
// To interrupt only at wrapped calls would leave out the races between two atomic accesses. So a
// seed first finds such accesses, by running parts of a few calls in single steps, which is slow.
// It then keeps setting breakpoints just after them, and the next thread to reach one is stalled.
// None of this happens under a sanitizer, or except on x86-64.
#pragma once

#include <cstdint>

namespace farheap::sim {

/// Also lets others run when a thread spins with no call, waiting for one that is stalled.
void enable_breakpoints();

/// Learns from the thread's next instructions, until it enters the simulator or the model.
void learn_from_next_instructions();
/// Starts learning again, for a run that will make other calls.
void forget_instructions();
/// At one of the instructions that have been learnt, which `random` picks. It works once.
void set_breakpoint(std::uint64_t random);

}  // namespace farheap::sim
