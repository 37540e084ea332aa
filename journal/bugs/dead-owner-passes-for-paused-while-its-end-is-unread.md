# A dead owner passes for a paused one while its end is unread

**Found by** `Chaos.Catches.no-levelling`, which no longer exposed its planted bug. No release had it.

**How it showed.** An owner was cut off from one server and killed. Every plain open then threw `HeapInUse` ("paused") until the cut ended. So the
scenario's next owner never ran, and each episode waited for 50 s.

**Cause.** Servers had begun to vouch for a [paused owner](plain-open-takes-a-paused-owners-heap.md) whose kernel acknowledges their frames.
`Wire::host_answers` took "nothing is unacknowledged" for an answer, and that is also true of a socket that its peer has closed or reset. A server that
is not reading a connection keeps such a socket.

**Fix.** Only an established socket answers. The chaos test is unchanged.

**Test.** `ConnectionTest.APeerThatHungUpDoesNotAnswerThoughItsEndIsUnread`, which fails without the fix.

**Cost.** None.

**Wrong guess.** That the harness's relay acknowledged for the dead process, so that the test was at fault. The relay carries only etcd.
