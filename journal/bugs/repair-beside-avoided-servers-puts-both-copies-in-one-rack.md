# A repair beside avoided servers put both copies in one rack

**Found by** an independent, model-run test of failure domains.

**How it showed.** Two of three racks each paused twice. Both copies of every shard ended in the third, with the pool healthy, and
its loss took the heap.

**Cause.** An avoided server and one in the twin's rack were equal compromises, and the one that was not avoided won. Nothing
moved apart onto an avoided server, and a new heap left them out too.

**Fix.** The twin's domain ranks last, and avoidance holds up neither a move apart nor a new heap's second domain.

**Test.** `Domains.*`.

**Cost.** A heap may use a slow or flapping server where it had none.

**Tried and failed.** Ranking the domain last for an owner that is cut off too was ruled out on paper. It would try the other
racks' servers in turn for ever, and save nothing.
