# A large value on a slow link starved a handover

**Found by** an independent, model-run test of the core.

**How it showed.** A value of 16 MB kept changing over 100 Mbit/s. A flush took 3 s, and the handover never ended.

**Cause.** The last flush was called off unless a whole batch was saved within 1.6 s.

**Fix.** Bytes that get through count as progress, by the measure that a flush uses.

**Test.** Only the case's script, which needs a throttled link.

**Cost.** Writes wait for that flush.

**Tried and failed.** Nothing.
