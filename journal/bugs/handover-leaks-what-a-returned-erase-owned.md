# A handover leaks what a returned erase owned

**Found by** an independent, model-run test of handovers.

**How it showed.** An `erase` of an owner returns during a handover, and the rest of its chain stays allocated.

**Cause.** The frees run after the write's pin has ended, so the pause could be sealed between two of them.

**Fix.** A caller stays inside [the gate](../one-gate.md) until the frees that follow its write are made or queued.

**Test.** `HandoverTraffic.TheFreesOfAnEraseEndFirst`.

**Cost.** That of [the gate](../one-gate.md).

**Tried and failed.** Nothing.
