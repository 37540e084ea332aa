# What a cut-off owner reads

**Question.** A deposed owner that hears from no node goes on reading its resident objects, which the new owner may have changed. Is that a
wrong answer within the promises?

**No.** P2 is about a process's own writes: it reads its latest, and never an older copy. The cut-off owner does. It never sees any of the
new owner's writes, since a server that has the new owner refuses its reads. So all that it reads fits one order, in which its calls come
before the takeover. Its unflushed writes are lost as in a crash, and it is told: no `flush()` or `close()` returns, and the exit status is not 0.

**Nothing else fits the promises.** The owner receives the same, which is nothing, in two cases:

| Case | What is promised |
|---|---|
| The pool is down, and nobody has taken the heap | P5: local reads go on, and never wait for the network. |
| It is cut off, and another process has opened the heap | The open succeeds after a few seconds of silence, or at once with `take_over`. |

So it must do the same in both. A lease would stop the reads in the second case only by stopping them in the first, where every program
in the fleet would fail seconds into an outage. It would also need a clock on each hit, since a paused process wakes in the middle of its
work, and could be paused again between the check and the use.

A program that must know that it is still the owner before it acts writes something and flushes.

An independent, model-run review agreed. The order holds for calls on the heap alone: a program that hears of the new owner's write by
another route can still read its own older value.

**Test.** `Fencing.LimitAnOwnerThatIsCutOffSeesOnlyItsOwnWritesAndSavesNone`.

Since [silence takes no heap](silent-owners.md), this happens only where an opener or an operator has asked for it.
