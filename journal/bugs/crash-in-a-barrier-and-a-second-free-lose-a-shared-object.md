# A crash in a barrier and a second free lose a shared object

**Found by** an independent, model-run test. Release 0.7.0 has it too. What follows is its account.

**How it showed.** Each of 4,000 sessions shared a profile with a stored user. The program freed the sessions by their plain pointers, and was killed in a flush. The restart ran the same loop again.
That freed 88 to 480 of the profiles, though their users still owned them. It showed in four runs of four, after 3 to 33 crashes.

**Cause,** from reading. A profile's lowered count is saved with the barrier's writes. The erasures of the session and of the profile's mark are then released together, and reach their shards in any order.
So the pool can have a session whose field the count does not cover, and no mark. `OwnerMarks::before_flush` can also settle a mark whose holder's erasure waits for the next barrier.

**Fix.** A barrier releases its erasures in turns, and each is saved before the next: first all others, then marks, then the collector's notes. The turn follows from the container, so the collector no longer asks for its own.
The script then held through 40 crashes, in one run.

**Still open.** The second cause, which needs a free on another thread between the barrier's taking of its list and its settling of marks. It was never seen, and has no test. To try: settle only marks whose changes closed before the list was taken.

**Test.** `OwnerMarksTest.AMarkIsErasedOnlyOnceTheFreesOfItsFlushAreSaved`, which fails without the fix.

**Cost.** One more round trip, in a barrier that erases marks. It was not measured.
