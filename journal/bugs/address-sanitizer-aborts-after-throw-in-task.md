# AddressSanitizer ended a correct program after a throw in a task

**Found by** a model-run test of the installed release.

**How it showed.** A program with `-fsanitize=address` and the ordinary library caught an exception in a task. The next call got a false stack error.

**Cause.** The sanitizer was told of stack switches only if the library was built with it, so unwound frames stayed poisoned.

**Fix.** Its calls are weak references, which are made whenever the program has them. So are those that show it roots for the leak check.

**Test.** `tests/install/run` builds `throw_in_task.cpp` with it.

**Cost.** A test of a constant address on each side of a switch.

**Tried and failed.** Nothing.
