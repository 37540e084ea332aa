# A value that was moved out of an `Owned` lost its objects

**Found by** an independent, model-run test of the library.

**How it showed.** `batch.push_back(std::move(*job))` freed 100 of 100 payloads.

**Cause.** A field's move is a copy, so the `Owned` still had the fields.

**Fix.** `*` and `value()` on a named `Owned` do not compile, and the error says to write `*std::move(job)`. `get()` gives a pointer. Moving a member out through `->` is still a copy.

**Test.** `Refused.MOVED_FROM_NAMED_OWNED` and `Refused.VALUE_OF_NAMED_OWNED`.

**Cost.** A change of source.

**Tried and failed.** Nothing.
