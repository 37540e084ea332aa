# Numeric queries took a server past its bound

**Found by:** An independent, model-run analysis of the code.

**How it showed:** 32 programs each summed a table of 60 rates. A server with a bound of 228 MiB
reached 314 MiB.

**Cause:** An agent could keep a million cells of registers, and was charged only for its arguments,
value and result.

**Fix:** The same as for [text](query-text-kills-servers.md): slices, and a charge before each
object.

**Test:** `QueryMemoryTest.ManyNumericSteps` and
`AgentJobTest.AQueryDeclinesAnObjectThatItHasNoMemoryFor`.

**Cost:** A plan of over 28 steps takes a full row group in several slices, which decodes it a
little more slowly.

**Tried and failed:** Nothing.
