# A heap that was often restored freed live objects

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After about 50 exports and imports, `q.push_back(*job); job = q.pop_front();` freed the job's
payload.

**Cause.** The fix of restored-heap-issues-used-ids-again skipped at least 512 blocks of IDs at each import. Past 2⁴⁸ a
ticket has no serial number, so a spent one equals the next. 0.3.0 got there too, after 65,536 openings.

**Fix.** IDs are spent sparingly. An opening takes 2²⁰ from the rest of the last block, where it took 2³², and an import
skips a 512th to a 256th of the blocks that are left. That allows over 200 million openings, or 2,000 imports.

**Test.** `RestoredIds.ImportsAndOpeningsLeaveTicketsRoomForTheirSerialNumbers` and
`AnOwnerThatRunsOutTakesMoreWhichTheNextDoesNotIssue`.

**Cost.** An owner waits for one more save after a million IDs, and again after 67 million. A heap that 0.3.0 has
already opened 65,536 times needed [another fix](spent-ticket-comes-round-again.md).

**Tried and failed.** Fewer bits of serial number for larger IDs would only have made the wrong free rarer.
