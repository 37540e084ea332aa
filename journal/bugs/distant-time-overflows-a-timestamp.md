# A distant time overflows a `Timestamp`

**Found by** a model, beside [the longest lifetime](longest-lifetime-expires-at-once.md).

**How it showed.** A `Timestamp` or a `Cell` made from `sys_days::max()` overflows, as an element of a `std::vector<Timestamp>` would.

**Cause.** Both are names for standard types. The dataframe's calls took only those, so `std::chrono` converted an argument before farheap saw it.

**Fix.** `append_row`, `is_in` and `Batch::push_back` take a braced list as `PassedCell`s, and `Column::push_back` takes any time point. They saturate, as `Expr` did already,
so a filter finds the row by the time that was appended.

A `Timestamp` or `Cell` that the program makes itself, or as a container's element, is converted with no code of farheap's. That is `std::chrono`'s behaviour, and the manual says so.

**Rejected.** Types of farheap's own could saturate there too, but would change the stored type names of roots that hold them.

**Test.** `DurationTest.ADistantTimeInARowOrAListIsTheMostDistantTimestamp` and `BatchTimeTest.*`.
