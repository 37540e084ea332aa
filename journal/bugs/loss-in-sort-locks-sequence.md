# A shard that was lost during a sort took the whole sequence

**Found by** a model-run reading of the code.

**How it showed.** Two servers died in the middle of a `rearrange`. Every element then threw `DataLost`, and after a restart the sequence did not open.

**Cause.** The undo copy could not be written back without all of its blocks. Nor could it if the first or last chunk was lost, since a
part of a chunk is written by reading it first.

**Fix.** Each block of the armed copy has a twin on other servers. The copy is written back a chunk at a time, and a lost chunk is
written whole, so it is right if its shard returns. The undo record has [mirrors](lost-record-hides-sound-container.md).

A block still has no twin if the pool is too full for it, and both can be lost with three or more servers. The other blocks are then written
back, and the sequence opens and gives their elements. The copy stays armed, so nothing is given up: if forgotten servers return, the rest follows.

**Test.** `*LossInRearrange.*` and `LossOfUndoBlocks.*`.

**Cost.** A sort reads and writes its copy once more, and takes that much more room if the pool has it. While a block is lost, each opening writes the rest back again.

**Tried and failed.** Finishing the undo without the lost blocks was rejected: it would make the loss final though forgotten servers may return.

**`clear()` was refused too,** so the only way on was to remove the root. It now cuts the elements off, and an undo that finds its sequence
empty gives the copy up. The empty header is saved before the record is erased, or a restart would take scrambled elements for sound. What the elements own
is left allocated and reported, since one that lies in two places would give up two claims (`LossOfUndoBlocks.AClear*`).

**Elements that vary in size** form one stream, which was not read past a gap. Its record now lists where an element starts in each block, so the write-back goes on
there (`LossOfUndoBlocks.AStreamLosesOnly*`). The list takes at most 32 KiB and its mirrors: past 64 MiB of elements it has a start for every few blocks, and a gap is that much wider. A pool too full for twins gets no list.

**What remains.** While a block is lost, any other change throws `DataLost`, because the armed copy would undo it.
