# A stand-in outlasts its container

**Found by** an independent, model-run test of named elements.

**How it showed.** A lambda made a temporary `List` and returned `names.front()`. Its type is deduced as the stand-in, and reading that used freed memory.
A `std::list` would have given a copy, though `std::vector<bool>` has the same fault.

**Cause.** A stand-in has a plain pointer to its container's state. That is freed once the container is removed or its heap closed, and the last handle has gone.

**Fix.** None. Return `at(0)`, or name the lambda's result type.

**Test.** `tests/known_bugs/stand-in-outlasts-its-container`, which is expected to fail.

**Rejected, without being built.** A count in each stand-in is two contended atomic operations on a read of 3 ns. The last handle could fetch for every stand-in
that waits, but that fetches in a destructor, and one that is read as a constant would still go to the container.
