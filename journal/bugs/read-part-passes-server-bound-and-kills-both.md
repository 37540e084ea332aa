# One large `read_part` killed both copies

**Found by:** An independent, model-run test of the wire protocol and agents.

**How it showed:** Reading most of a 60 MiB value killed a server at its memory limit, and the retry
killed the other.

**Cause:** The reply's string regrew for its last two bytes, which made a third copy of the result
that nobody had charged. The job's charge also ended before the reply's began.

**Fix:** The slice agent verifies the value where it lies and copies the part once, into what
becomes the reply. Any other result is copied at most once, after a charge. The reply keeps the
job's charge until it has its own. The call is [never repeated at a last
copy](query-text-kills-servers.md).

**Test:** `AgentJobTest.APartOfALargeObjectTakesOneCopy`.

**Cost:** None.

**Tried and failed:** Nothing.
