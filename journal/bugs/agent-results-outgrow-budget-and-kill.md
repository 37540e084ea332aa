# A plug-in's results killed their caller

**Found by:** An independent, model-run test of the wire protocol and agents.

**How it showed:** `call_agent` with keys, over values of 16 KB, was killed in its 128 MiB cgroup
although it kept no result.

**Cause:** 32 requests of 512 keys were in flight, whatever their results weighed. The agent for
resident objects was never finished early either.

**Fix:** A call with keys asks for pages, in a field that servers used to ignore, so old and new
peers still work together. The local agent gives pages too. A call starts with one request, and
keeps as many in flight as fit its working memory, which it reserves.

**Test:** `AgentCallTest.ResultsComeInPagesFromServersAndFromResidentObjects` and
`AgentJobTest.ACallWithKeysEndsAtAPageOnlyIfItAsksTo`.

**Cost:** A plug-in call, or a query over a map, takes a few more round trips to reach its full
pace.

**Tried and failed:** Nothing.
