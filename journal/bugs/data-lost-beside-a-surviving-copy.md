# `DataLost` for a key of which a copy survives

**Found by** seed 1520003690 of `farheap-sim --full-pool --clones --absences`, built with GCC 12, on 00a6e843.

**How it shows.** An owner that cannot reach server 1 overwrites key 1 and exits. The key is then corrupted on server 0. Server 2 is ousted and returns, and server 1 is stopped half of the time.
The next owner gets `DataLost` for that key three times, though the model holds that a copy survives. It writes the key again, and later reads are right.

**Cause, fix and test.** An independent, model-run test traced the seed, and showed it on a real pool: [a finished fill pulled the corrupt write again](read-through-pulls-a-taken-back-corrupt-write-again.md). The seed passes, though the fix also changes its course.
