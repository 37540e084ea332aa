# A drained server that has forgotten a heap becomes an empty copy

**Found by** a model-run reading of the documents.

**How it showed.** A server remembers only the last 1,000 heaps that it has dropped. An old record that names it as a complete member made an empty copy there. Shown only among model servers.

**Cause.** A heap that no heard server held went on from etcd's old record.

**Fix.** If records are lost, a heap with a complete member that lacks it is frozen, and its record is sent to nobody. Sealing it takes that member's spans off the record.

**Test.** `ForcedRecovery.MakesNoEmptyCopyOnADrainedServerThatHasForgottenTheHeap`.

**Cost.** None.
