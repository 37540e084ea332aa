# A dead machine passes for a paused owner

**Found by** an independent, model-run test of the [fix to a paused owner's full socket](paused-owner-loses-its-heap-once-its-socket-fills.md). No release had it.

**How it showed.** A paused owner's socket filled as servers restarted, and its machine then died. A plain open threw `HeapInUse` for 32 s. With a socket that was not full, it opened after 4.

**Cause.** `Wire::host_answers` takes an answer to the last probe of a closed window for life, however old it is. The kernel's probes can be 120 s apart.

**Fix.** None yet. The fix that caused it stays, since the old bug lost writes. One to try: count only a recent answer, and otherwise ping through the servers.

**Test.** `tests/known_bugs/dead-machine-passes-for-a-paused-owner`, which is expected to fail.
