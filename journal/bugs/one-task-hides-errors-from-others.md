# One task hid errors from its thread's others

**Found by** a model's audit of the library's `thread_local` variables.

**How it showed.** Only by reading, and in a unit test. While one task waited in a clean-up whose errors the library swallows,
the others counted as being in it too. A flush of theirs would print a failed free instead of throwing, or report one loss twice,
and a `Fenced` that they caught would still make the exit status 74.

**Cause.** `ErrorsUnheard` kept its count for each thread.

**Fix.** The scheduler switches the count with the task. A new task starts with its spawner's.

**The rest of the audit.** A task never changes threads. `std::uncaught_exceptions()`, which `Expiring` reads, already travels
with each stack. `OpenClaims` is kept for each task. The others are hints, are checked against a version, or are not held
across a wait.

**Test.** `Tasks.OneThatSwallowsErrorsHidesNoneFromTheOthers`.

**Cost.** None.

**Tried and failed.** Nothing.
