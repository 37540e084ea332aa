# An exit under a guard on a large value loses its put

**Found by** the model that fixed [the same for small values](exit-after-reading-through-write-guard-loses-put.md).

**How it showed.** A program puts 8 KiB, takes a write guard on it, uses `*guard`, and calls `exit(0)`. The put is lost, a
message says so, and the status is 74. All else is saved.

**Cause.** The value may be half written, and its earlier bytes exist nowhere else. The same goes for a guard that has
changed the value's size, or whose holder had 16 others.

**Fix.** None. To know or restore the earlier bytes takes a copy or a checksum of the whole value for each guard, and a
guard exists so that a part of a large value can change at no such cost. To save the value as it stands could tear it.

**Test.** `tests/known_bugs/exit-under-guard-on-large-value-loses-put`, which is expected to fail.
