# `call_agent` counted a repeated key twice

**Found by:** An independent, model-run reading of the code, as a lead.

**How it showed:** An object that was named twice was fed twice.

**Cause:** Nothing looked for repeats.

**Fix:** Repeats are dropped.

**Test:** `AgentCallTest.AKeyThatIsNamedTwiceCountsOnce`.

**Cost:** A sort of the keys.

**Tried and failed:** Nothing.
