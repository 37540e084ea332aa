# Failed prepend makes chain unfreeable

**Found by** an independent, model-run test of the client library.

**How it showed.** An update puts a new node in front of an owned chain, and then throws, as it would with PoolFull. The
value is as it was, but erasing it now frees nothing: all 1,000 nodes stay until the heap is closed for Heap::collect.
There is no crash.

**Cause**, with lines as in 0.3.0: OpenClaims::finish (src/containers/ownership/open_claims.cpp:80) takes back only a release of
the moved object itself. This one is inside the discarded new node, so line 94 puts it in doubt for good.

**Fix.** A field that an undone write has got back is an extra owner, and no longer in doubt at once. The next last
claim to end takes its place, here the one in the discarded node. Only an extra owner that is left at a barrier puts its
object in doubt, and up to 256 outlast barriers while the background is at work.

**Test.** `LentClaimsTest.AChainCanBeFreedAfterAPrependThatThrew`, with the new node resident and remote.

**Cost.** None.

**Tried and failed.** Nothing.
