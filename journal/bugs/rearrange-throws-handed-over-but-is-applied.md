# A rearrangement throws HandedOver but is applied

**Found by** an independent, model-run test of handovers.

**How it showed.** In about one handover of four, `rearrange` throws, and the new owner has the new order.

**Cause.** The pause let the deciding write through, and held up a later step of the commit.

**Fix.** A rearrangement stays inside [the gate](../one-gate.md) from before its first lock until it ends.

**Test.** `HandoverTraffic.ASortEndsFirst`.

**Cost.** A handover waits for a long sort.

**Tried and failed.** Nothing.
