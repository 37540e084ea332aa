# A returned shard waited for an unchecked member for ever

**Found by** an independent, model-run test of the disks.

**How it showed.** Both servers lost power with writes in flight, and were forgotten. All came back with sound disks, but the heap did not serve, and `accept-loss` did nothing.

**Cause.** Only the first member may pull from returned copies. It was unchecked, and was not allowed the tail that it needed to pass.

**Fix.** It may take that tail, since the others have yet to pull all that it holds. Any other member may if no owner has levelled the shard since those writes. All of a holder's spans now count, and not only its first.

**Test.** `ReturnedDisk.ThatCannotPassDoesNotHoldUpALostShardsReturn`. The simulator then found an empty copy that never passed the watermark which says that nothing has been saved: `CopyCheck.AnEmptyCopyPassesIfNothingHadEverBeenSaved`.

**Cost.** None known.

**Tried and failed.** Emptying the member was not built. It gives up a sound copy while the shard has only one other.
