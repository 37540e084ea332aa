# Read-through brings back a corrupt, unsaved write

**Found by** an independent, model-run test of 0.7.0 on real processes.

**How it showed.** An owner crashed with an overwrite on one server, where a bit flipped. The other paused and was replaced, and its substitute heard of records 150 ms late. A flushed key threw `DataLost` for good.

**Cause.** [A finished fill pulled the corrupt write again](read-through-pulls-a-taken-back-corrupt-write-again.md).

**Fix.** The same.

**Test.** `FillingMember.*`. The script holds.

**Cost.** None of its own.
