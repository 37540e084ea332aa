# One heap waits out the others' loans

**Found by** `BorrowedRoom.ServesTheJournalsOfSeveralHeapsInTurn`, under ThreadSanitizer on a busy machine.

**How it shows.** Several heaps save large groups in a full pool, which can lend to one at a time. One of them gets `PoolFull`, though the others have had several turns.

**Cause.** Every waiter asked equally often, so each turn was a lottery, and one heap could lose them all for 3 s.

**Fix.** A waiter's pause halves as it waits, and a heap that has lately met rivals pauses before its first try too. In five runs of that test each, side by side, the longest wait fell from 1.6–3.0 s to 0.9–1.5 s.
It is still no queue, and the turns of many heaps can add up to more than 3 s.

**Test.** The same, unchanged. Nothing forces the bad luck.
