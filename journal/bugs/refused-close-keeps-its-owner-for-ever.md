# A close that the leader put off kept its owner in sight for ever

**Found by** `farheap-sim --translates --absences --disks --seed 100206`.

**How it showed.** A program closed its heap while too few witnesses answered, and ended. With servers of 0.6, each plain open then got `HeapInUse` for as long as that leader led.
With later servers, which prove the end, the next open took 3 s.

**Cause.** The leader took the heap off the link's list before it knew whether it could close it. It answered "retry", and the program gave up and hung up.
The link's end then found no heap, so the heap kept a dead link as its owner's.

**Fix.** The heap leaves the list only once the link is no longer its owner's.

**Test.** `RefusedClose.*` failed before in both ways, and the seed passes.

**Wrong guess.** That the translation for 0.6 had dropped the proof of the owner's end. A watchpoint showed that the link was set once and never cleared.

**Cost.** None.
