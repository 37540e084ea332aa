# A rolling restart put all mirrors on two servers

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Three servers are drained and restarted in turn, and two of them then die. Five to eight of 20 roots throw `DataLost`, in four runs of four.

**Cause.** An owner took the first shards that lay apart, 0 to 3. The pool evens out by moving runs of neighbouring shards, so those ended on one pair.
An owner looks at where its mirrors lie only when it opens the heap.

**Fix, in part.** Among equal shards it takes distant ones, near 0, 16, 32 and 48, which no such run holds all of.

**Test.** `MirrorShards.StayOnEveryServerWhenThePoolEvensOutInRuns`.

**What remains.** Mirrors are best effort, and a root without one throws `DataLost`. Other moves can bring all four together by chance, until the next open
(`LostRecords.KnownBugMirrorsThatHaveComeToShareTheirServersAreLostTogether`, which plants the mark). A closed heap has no owner to move them,
and the leader knows nothing of mirrors. Telling it would change the heap's record, and was not tried. Nor would it be enough: while one of three servers
is drained, only two exist.

**Cost.** None.

**Tried and failed.** Nothing.
