# `accept-loss` passed a disk that was known to be old

**Found by** an independent, model-run test of the disks, and a seed of the simulator.

**How it showed.** A was stopped and came back with an old disk, and B's disk died. After `accept-loss` a third of the keys read old values, though the substitute's first watermark was far beyond A.

**Cause.** A waived check weighed only the other copies' last watermarks. Once a write had been saved after A's span, that proved nothing.

**Fix.** A copy records that its first watermark came before any write of its span. That watermark then names a write of an earlier span, and counts against the disk unless another holder accounts for it. The command also names the shards that it takes on trust, and the leader waives no other.

**Test.** `ReturnedDisk.IsOldIfItLacksItsSubstitutesFirstWatermark`, and `PoolWithDisks.AShardThatIsDamagedInAPowerCutIsNotCalledHealthy` for the names.

**Cost.** One bit of the extent, which a server of 0.5.0 neither sets nor heeds. With no such proof an old disk still passes: [why](../operators-word.md).

**Tried and failed.** That rule passed in the simulator, but saved only one shard on real processes. The waiver came before the substitute's answer, and only holders of the same epochs were awaited. Now all are. Counting every numbered first watermark was ruled out on reading. It may name a new owner's levelling, or a write that the substitute has since pulled, and a sound disk would be erased.
