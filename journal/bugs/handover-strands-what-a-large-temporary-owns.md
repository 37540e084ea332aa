# Handover strands what a large temporary owns

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A handover leaves what temporaries own until `Heap::collect`, if freeing it takes over 5 s.

**Promises.** OWN-1, what a temporary owns is freed when it ends, and "What temporaries own is freed before the owner lets go"
(docs/reference/handover.md, which admits this exception, though docs/known-issues.md and docs/limits.md do not). No fault.
A service has 3 million small objects that a temporary map owns, and is deployed again. Nobody can write for about 5 s,
and most of the objects then stay until Heap::collect, which needs the heap closed. close() says that it could not free
"1 of the objects", whose "values could not be read".

**Cause.** The old owner frees them one by one behind its sealed gate, and gives up after 5 s
(Catalog::end_live_temporaries in src/runtime/catalog/catalog_freeing.cpp).
Shows every time on four cores. The control has 30,000 objects.

**A fix to try.** Record the temporary's type, and let the next owner free it in the background.

**Fix.** None yet.

**Test.** `tests/known_bugs/handover-strands-what-a-large-temporary-owns`, which is expected to fail.
