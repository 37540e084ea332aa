# Unknown is never empty

**The problem.** Five bugs had one shape. A server could not read something, or had lost all trace of it, and went on as if there had
been nothing. Independent, model-run tests showed each on real processes. The options below were weighed on paper, and only the
chosen ones were built.

## A checkpoint that cannot be read

| Option | Verdict |
|---|---|
| Refuse to start | One bad sector takes out every sound copy. |
| Refuse once, and call it damage at the next start | systemd restarts sooner than storage comes back. |
| Keep the file | Useless alone: it needs its later entries, and a census that counts it. |
| Stop cutting the log | Other heaps fill the disk while the twin is away. |
| **Keep the copy in the census, and keep only its segments** | Chosen. It needs no new kind of entry. The next segment's census bridges the gap, and the copy comes back as an old disk's would. |

## A segment that cannot be read

Nobody knows which copies its blocks touch, nor how many numbers they take. A log that went on would need a deliberate gap, and a census
that says "unknown", which 0.5 would misread. So the server refuses to start. The pool repairs without it, and an operator can turn a
sector that is bad for good into plain damage.

## A damaged end

| Option | Verdict |
|---|---|
| Bound a batch's size | One value may have 60 MiB, far more than the damage that was seen. |
| Store the synced length before each reply | Exact, but every save would wait for a second sync. |
| Start a segment after each census | Thousands of small files under a trickle of writes |
| **Rename an empty file after each census** | Chosen. No reply waits, and 0.5 leaves the file alone. It lags by about a second, in which damage looks like an old disk. |

The mark stops short of the census itself. Otherwise one flaw in the last block would cost every copy.

## A lost record

Only the leader could say that a copy was never written, and that would change the protocol. Instead the disk says when it may have lost
a record, and then makes no new copy until it is briefed. A disk that is merely old, and never heard of a heap, still makes an empty,
unchecked copy, which the comparison must judge.

## A test that passed by luck

The mark's renames shift the simulator's random draws, and `CatchUp.RacksRestartInTurnWithNoDrain` then failed. One of the simulated disk's
rare stalls, of 290 ms, hit a survivor while its twin was away. A complaint about a survivor is meant to start a repair, so the test's
bound holds only for a history with no such stall. Switching its stalls off weakened it, and was undone. The simulator now times the mark's
renames by a random stream of their own, with the same odds of a stall, so they shift no other draw. The test passes as 0.5.0 had it.
