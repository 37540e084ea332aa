# Migration that pops loses elements

**Found by** a model's reading of 0.6.0, and then a run.

**How it showed.** A conversion popped from the old queue and threw. Its retry kept 499 of 1,000 flushed jobs.

**Cause.** The manual forbade writes to the old root, and nothing enforced that. Another thread's writes to it were lost in the same way.

**Fix.** [The old root is frozen](../maintenance-never-guesses.md#a-frozen-root).

**Test.** `FrozenRootTest.*`.

**Cost.** One more flush for each migration that converts.

**Tried and failed.** The first version refused a group's reads, since they take write pins.
