# Slow frees left a handover with no owner

**Found by** an independent, model-run test of the core.

**How it showed.** Temporaries owned a million objects, and `wait_for_owner` was 1 s. The owner got `HandedOver`, and the asker `HeapInUse`.

**Cause.** A sealed owner freed for up to 5 s, and the asker allowed it 1 s beyond its wait.

**Fix.** A sealed owner lets go once it has not been asked for 2 s, and the asker allows 3 s. Both come from one constant.

**Test.** `HandoverTraffic.ASealedOwnerLetsGoBeforeTheAskerGivesUp`.

**Cost.** `HeapInUse` comes 2 s later.

**Tried and failed.** Nothing.
