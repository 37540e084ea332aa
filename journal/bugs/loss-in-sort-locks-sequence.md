# A shard that was lost during a sort took the whole sequence

**Found by** a model-run reading of the code.

**How it showed.** Two servers died in the middle of a `rearrange`. Every element then threw `DataLost`, and after a restart the sequence did not open.

**Cause.** The undo copy could not be written back without all of its blocks. Nor could it if the first or last chunk was lost, since a
part of a chunk is written by reading it first.

**Fix.** Each block of the armed copy has a twin on other servers. The copy is written back a chunk at a time, and a lost chunk is
written whole, so it is right if its shard returns. The undo record has [mirrors](lost-record-hides-sound-container.md).

**Test.** `*LossInRearrange.*`.

**Cost.** A sort reads and writes its copy once more, and takes that much more room if the pool has it.

**Tried and failed.** A block still has no twin if the pool is too full for it, and both can be lost with three or more servers (`KnownBugOfRearrange.*`).
Writing back only the sound blocks was rejected: it would make the loss final though forgotten servers may return, and a stream of
elements cannot be read past a gap.
