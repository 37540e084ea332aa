# Write CSV opens a file to another group

**Found by** an independent, model-run test of the library's calls.

**How it showed.** A replaced file of mode 0640 got the writer's group.

**Cause.** Only the mode was copied to the draft.

**Fix.** The draft starts as 0600, and takes the old owner, group, access list and mode before any row. If the group
matters and cannot be set, only the owner keeps access.

**Test.** `CsvRoundTripTest.AReplacedFileKeepsItsGroup`. It covers neither access lists nor a refused group.

**Cost.** A few system calls.

**Tried and failed.** Nothing.
