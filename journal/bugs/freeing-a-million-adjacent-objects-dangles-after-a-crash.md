# Freeing a million adjacent objects dangles after a crash

**Found by** an independent, model-run test of [deferred frees](../deferred-frees.md). What follows is its account.

**How it showed.** A program with a budget of 32 MiB freed 1,000,000 objects with consecutive IDs, and crashed within 9 s, before it cleared their vector. The restart found every pointer, and many of their objects were gone. It starts at about 840,000.

**Cause.** The bits of `DeferredFrees` count against the list's 32nd of the budget, at 33 B for each slot of a hash table. At three quarters of that, a whole barrier starts.

**A fix to try.** Keep full runs as ranges.

**Fix.** None. With the deferred frees taken out, this is [the older bug](freeing-many-objects-before-a-clear-dangles-after-a-crash.md) again, and has its test.
