# A stale copy's span grew over saved writes

**Found by** an independent, model-run test of the core, which read the fix of
[whole-ousted-copy-is-not-used](whole-ousted-copy-is-not-used.md). No release had it.

**How it showed.** After one death, with a pause, a firewall and a coordinator's restart, a member was filled
from an old copy alone. The pool was healthy, and flushed writes were undone.

**Cause.** The leader held that nothing is saved under a record that a dead member was never sent. But a
member checks only the shard's epoch, so it takes writes under later records that leave the shard alone.

**Fix.** Epochs count as idle only from a shard epoch that the dead member was never sent.

**Test.** `LastCopy.DoesNotGrowOverWritesThatAMemberTookUnderAnOlderRecord`.

**Cost.** None measured. Where the rule no longer applies, the leader asks the owner.

**Tried and failed.** Nothing.
