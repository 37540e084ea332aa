# `verify` called divergent copies busy

**Found by** a model's reading of the code.

**How it showed.** Only in a test of the comparison. If one copy lacked a shard's last write, `verify` said that writes were under way.

**Cause.** Digests were compared only if both named the same last write.

**Fix.** Two copies also count as at rest if each is steady, and gives the same digest twice in a row.

**Test.** `CopyComparison.TellsDamageFromWritesUnderWay`.

**Cost.** None.

**Tried and failed.** Nothing.
