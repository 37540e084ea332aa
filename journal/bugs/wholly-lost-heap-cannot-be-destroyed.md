# A program could not destroy a heap that had lost every shard

**Found by** an independent, model-run comparison with 0.4, before the release.

**How it showed.** After all of a pool's servers had restarted, as after a power cut, `Heap::open` threw `DataLost` for every heap, even one that
was closed and had never used a group. On 0.4 a program could open it, meet `DataLost`, call `destroy()` and rebuild. Now each heap needed an operator.

**Cause.** With no sound shard, nothing shows that no group was under way, so the open was refused. `destroy()` needs an open heap.

**Fix.** Such a heap opens, but every call other than `close()` and `destroy()` throws `DataLost`, even after its servers return. So this owner
neither voids the journal nor sees a torn group.

**Test.** `GroupInDoubt.DoesNotKeepAProgramFromDestroyingAHeapWithNoSoundShard` and `.LeavesAHeapWithNoSoundShardUnusableUntilItIsOpenedAgain`.

**Cost.** If the servers return, the heap must be opened again.

**Tried and failed.** Nothing. The leader could give up copies on servers that are proved dead, but [that makes a mistaken proof final](../groups-in-doubt.md#giving-up).
