# A crash in a barrier and a second free lose a shared object

**Found by** an independent, model-run test. Release 0.7.0 has it too. What follows is its account.

**How it showed.** Each of 4,000 sessions shared a profile with a stored user. The program freed the sessions by their plain pointers, and was killed in a flush. The restart ran the same loop again.
That freed 88 to 480 of the profiles, though their users still owned them. It showed in four runs of four, after 3 to 33 crashes.

**Cause,** from reading. A profile's lowered count is saved with the barrier's writes. The erasures of the session and of the profile's mark are then released together, and reach their shards in any order.
So the pool can have a session whose field the count does not cover, and no mark. `OwnerMarks::before_flush` can also settle a mark whose holder's erasure waits for the next barrier.

**A fix to try.** Release the erasures of marks last, as the notes of groups' frees are. Settle only marks whose changes closed before the barrier took its list.

**Fix.** None yet, and none was attempted.

**Test.** `tests/known_bugs/crash-in-a-barrier-and-a-second-free-lose-a-shared-object`, which is expected to fail. It runs only if it is named.
