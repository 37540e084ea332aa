# A read error that passed lost the heap, if a leader was running

**Found by** an independent, model-run test of [an earlier fix](passing-read-error-deletes-sound-checkpoints.md).

**How it showed.** After a power cut, reads of the checkpoints gave EIO for one start of each server, with a coordinator running.
At the next start every read worked, and the heap threw `DataLost`.

**Cause.** A copy that did not load was reported like one that is gone. With both missing, the leader called the shard lost, and
emptied both. The simulator's failing reads never lasted until a leader was heard.

**Fix.** The missing note of such a copy has the state `kStalled`, which a leader of 0.5.0 ignores. The copy keeps its shard from
being lost, and is not emptied in a shard that is lost already. It goes when others suffice, or on an operator's word.

**Test.** `UnreadCheckpoints.*`.

**Cost.** A shard whose last checkpoint is bad for good throws `Unavailable`, not `DataLost`, until `accept-loss` is run.

**Tried and failed.** Waiting for every missing copy was ruled out on paper: one that is proved old can never pass.
