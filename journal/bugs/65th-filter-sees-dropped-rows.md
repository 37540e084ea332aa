# A 65th filter saw rows that the 64th had dropped

**Found by:** An independent, model-run reading of the code, as a lead.

**How it showed:** A query threw for an overflow in a row that an earlier filter had removed.

**Cause:** Servers take 64 filters, so later ones were joined to the last with `&&`, which computes
both sides.

**Fix:** Only a filter that cannot throw is joined. A plan that is left with more than 64 runs in
the program.

**Test:** `AgentCallTest.NoFilterSeesTheRowsThatAnEarlierOneDropped`.

**Cost:** Such a plan fetches its rows.

**Tried and failed:** Nothing.
