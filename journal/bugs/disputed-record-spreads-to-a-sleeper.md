# A disputed record reached a server that had slept, and `heap adopt` was refused

**Found by** `farheap-sim --full-pool --clones --absences`, seeds 970000123 and 970008399: "it never happened that a new owner attaches".

**How it showed.** `heap adopt --from` was refused for every server with the right history: "the heap's record counts on server ..., which has dropped it or holds another history".
The only way on was to stop and forget that server. With its twin dead, that gives up a shard's last copy.

**Cause.** [A deposed leader wrote to a restored etcd](deposed-leader-forks-a-restored-etcd.md), and a server that its record named had died, so the heap was disputed, rightly.
No server had that record. But after `pool recover` the leader sent it to every server. Those with the other history refused it. One that had been silent
had only an ancestor of both, and took it. From then on it could not follow the history that had the data.

**Fix.** While a heap is disputed, the leader sends no record of it that no server holds. If the dispute ends with no operator, every server is reviewed again.

**Test.** `DeposedLeaderAndASleeper.*` failed before, and both seeds pass. No test forces the second review.

| Option | Verdict |
|---|---|
| Have the simulated operator stop and forget that server, as the refusal says | The first guess, since the refusal looked right. It would have hidden a loss that the pool itself brought about. |
| Send no record of any disputed heap | Ruled out on reading: a stray server can dispute a running heap, whose members must still be able to catch up. |
| Hold back only a record that no server has | Chosen. To a server that is a late message. |

**Cost.** One pass over the servers for each record of a disputed heap.
