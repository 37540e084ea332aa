# A body sees a mixed state past 4 MiB

**Found by** an independent, model-run test of e1a0cff0, which keeps a body's plain reads from throwing.

**How it showed.** With no fault, a body summed 2,000 accounts of 16 KB with `map.get()` beside transfers. In 21 of 27 runs it got a sum that never existed. Those runs were repeated, so `atomically` returned the right one.
With accounts of 1 KB, none did.

**Cause.** An overtaken body reads old values, of which 4 MiB are kept. Past that the read tries to start the body again. `try_read_through` swallows the exception, and the read gives the newest value.

**Fix.** A read with no old value lets the exception through, so the guide promises again that no body sees a mix. The same goes for a `clear`, a put of a key that is not local,
a tree's inner nodes, and a body that has swallowed the exception. So that it seldom comes to that, old values may take a quarter of the budget too, and are charged to it.

The same test found three cheaper ways to lack an old value. A tree's present inner nodes led to old leaves, and `get` threw `DataLost`. A `clear` of any map ended all keeping, and now ends only its own.
A group reported its changes again as it made them, without old values, and now reports them once.

**Test.** `OvertakenBodyTest.*`. They replace `ReadInGroupTest.ThrowsNothingWhateverChangesWhileItWaits`, two of whose three parts required the mix.

**Cost.** Such a read [ends a `noexcept` reader's process](plain-read-in-a-group-aborts-noexcept.md) again. An overtaken body can evict a quarter of the budget.

**Tried and failed.** Nothing else was built. Holding writers off would deadlock with a body that waits for one, and a put of a remote key has no old value to keep.
