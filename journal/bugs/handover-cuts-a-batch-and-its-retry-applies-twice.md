# A handover cuts a batch, and its retry applies twice

**Found by** an independent, model-run test of handovers.

**How it showed.** `update_many` and `push_back_to_each` throw plain `HandedOver` with a part applied.

**Cause.** The pause could be sealed between two steps.

**Fix.** `run_in_steps` is a `WholeCall`, which stays inside [the gate](../one-gate.md) from its first change on.

**Test.** `HandoverTraffic.ABatchEndsFirst`.

**Cost.** A handover waits for a long batch.

**Tried and failed.** Nothing.
