# An agent's huge arguments blamed a server

**Found by:** An independent, model-run reading of the code, as a lead.

**How it showed:** Arguments over 65 MiB gave `Unavailable` after the timeout.

**Cause:** Only servers checked their size, and no frame could carry them there.

**Fix:** The program checks the arguments and the name first, and skips keys that are too long to
exist.

**Test:** `AgentCallTest.ArgumentsThatNoFrameHoldsAreRefusedAtOnce`.

**Cost:** None.

**Tried and failed:** Nothing.
