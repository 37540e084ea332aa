# A rolling restart put all mirrors on two servers

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Three servers are drained and restarted in turn, and two of them then die. Five to eight of 20 roots throw `DataLost`, in four runs of four.

**Cause.** An owner took the first shards that lay apart, 0 to 3. The pool evens out by moving runs of neighbouring shards, so those ended on one pair.
An owner looks at where its mirrors lie only when it opens the heap.

**Fix, in part.** Among equal shards it takes distant ones, near 0, 16, 32 and 48, which no such run holds all of.

It now also takes them as two pairs of [partners](move-brings-a-block-and-its-twin-together.md), which the leader keeps on different servers even while the heap is closed.

**Test.** `MirrorShards.*`.

**What remains.** A drain or repair with one place to go can still join both pairs, until later moves or the next open part them
(`LostRecords.LimitMirrorsThatHaveComeToShareTheirServersAreLostTogether`, which plants the mark). No placement can prevent that: while one of three servers is drained, only two exist.
Mirrors that 0.5.0 placed stay where they are until they share two servers, since a heap has none while they are made again.

**Cost.** Partners may share a server, so the four can lie on fewer: five in place of six, in a ring of six.

**Tried and failed.** Nothing.
