# A handover cuts a clear of owners short

**Found by** an independent, model-run test of handovers.

**How it showed.** `Vector::clear` returns and leaks about half of 600,000 objects. `HashMap::clear` throws with a part erased.

**Cause.** The pause could be sealed between two batches.

**Fix.** Each such clear is a `WholeCall`, as are a list's, `resize` and `remove_root`. See [the gate](../one-gate.md).

**Test.** `HandoverTraffic.AClearOfOwnersEndsFirst`.

**Cost.** A handover waits for a long clear.

**Tried and failed.** Nothing.
