# A failed update freed what only its copies kept

**Found by** a model-run test of [the rule on fields](../fields-keep-their-objects.md), before its release.

**How it showed.** The update threw its own error, so a program would repeat it, but an older object had gone. Either the callback had copied a field and then erased its element,
or it had moved in a vector with two copies of one `SharedField`.

**Cause.** The erasure's claim waits for the update to end, so it was not yet inherited. With two copies, the update took its own name for another heir, and the second copy's new count made the first's claim look new.

**Fix.** Both are spared, and named in the `UsageError`.

**Test.** `RefusedUpdateTest.SoIsACopyWhoseElementItErased` and `SoIsOneWithTwoCopiesOfAField`. [A later rule](../failed-updates-spare-copies.md) replaced this fix, and ended the cases that it left.
