# `read_part` refused the largest object

**Found by:** An independent, model-run test of the wire protocol and agents.

**How it showed:** All of a 64 MiB value could be read while it was resident, but not once it was
evicted.

**Cause:** The result has the key and lengths too, and was held to the limit for a value.

**Fix:** The limit allows for them.

**Test:** `AgentCallTest.ReadsAllOfTheLargestObjectAsAPart`.

**Cost:** None.

**Tried and failed:** Nothing.
