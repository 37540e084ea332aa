# `DataLost` for a key of which a copy survives

**Found by** seed 1520003690 of `farheap-sim --full-pool --clones --absences`, built with GCC 12, on 00a6e843. It was never seen on a real pool.

**How it shows.** An owner that cannot reach server 1 overwrites key 1 and exits. The key is then corrupted on server 0. Server 2 is ousted and returns, and server 1 is stopped half of the time.
The next owner gets `DataLost` for that key three times, though the model holds that a copy survives. It writes the key again, and later reads are right.

**Not traced, and open.** It was found after the code was frozen, and has no test but the seed. It looks like the [limit](../../docs/limits.md) on a crashed owner's corrupt overwrite, but no server restarted or died just then.
Until that is shown, it counts as a wrong answer.
