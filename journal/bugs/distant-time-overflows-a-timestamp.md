# A distant time overflows a `Timestamp`

**Found by** a model, beside [the longest lifetime](longest-lifetime-expires-at-once.md).

**How it showed.** A `Timestamp` or a `Cell` made from `sys_days::max()` overflows, as an element of a `std::vector<Timestamp>` would.

**Cause.** Both are names for standard types. The dataframe's calls took only those, so `std::chrono` converted an argument before farheap saw it.

**Fix.** `append_row`, `is_in` and `Batch::push_back` take a braced list as `PassedCell`s, and `Column::push_back` takes any time point. They saturate, as `Expr` did already,
so a filter finds the row by the time that was appended.

A `Timestamp` or `Cell` that the program makes itself, or as a container's element, is converted with no code of farheap's. That is `std::chrono`'s behaviour, and the manual says so.

**Rejected.** Types of farheap's own could saturate there too, but would change the stored type names of roots that hold them.

**Test.** `DurationTest.ADistantTimeInARowOrAListIsTheMostDistantTimestamp` and `BatchTimeTest.*`.

**Tried and failed.** `Stored<T>::In` was made a saturating class for time points, so that every container would take its argument through it. `push_back` then saturated.
`v[i] = t`, `emplace_back`, `update`, `make` and a struct's member still overflowed, since they use the type's own conversion.
Worse, a key that was put as `sys_days::max()` was no longer found by a `Timestamp` that the program had made from the same time. It was undone.
