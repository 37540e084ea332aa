# Freeing many objects with shared fields dangles after a crash

**Found by** an independent, model-run test of [deferred frees](../deferred-frees.md). What follows is its account.

**How it showed.** A program with a budget of 32 MiB freed 40,000 objects that each had a `SharedField`, and crashed just before it cleared their map. The restart found pointers to freed objects. It was the same with nothing shared, if the loop also popped a `List` of numbers.

**Cause.** Once any freed object has owning fields, `Barrier::shorten` lets no other erasure go. So the erasures of a list's nodes, or by inference those of the marks that a dropped share writes, fill the list, and a whole barrier starts.

**A fix to try.** Hold back only the container of marks, since no object can own a node or a chunk. A mark's key names its object, so its erasure could be deferred as a bit too.

**Fix.** None. With the deferred frees taken out, this is [the older bug](freeing-many-objects-before-a-clear-dangles-after-a-crash.md) again, and has its test.
