# A distant time overflows a `Timestamp`

**Found by** a model, beside [the longest lifetime](longest-lifetime-expires-at-once.md).

**How it showed.** A `Timestamp` or a `Cell` made from `sys_days::max()` overflows, as an element of a `std::vector<Timestamp>` would.

**Cause.** Both are names for standard types, so `std::chrono` converts in the program's own code. farheap sees only the result.

**Fix.** None. Types of farheap's own could saturate, but would change the stored type names of roots that hold them.

**Test.** `KnownBugOfTimestamps.ADistantTimeOverflowsBeforeFarheapSeesIt`, which passes while the bug shows.
