# `heap get` gives a sealed heap's old values as current

**Found by** an independent, model-run test.

**How it showed.** `heap get`, `roots` and `export` ended with 0 on a sealed heap, with no word that it may be old.

**Cause.** They did not look at the seal.

**Fix.** The first two exit with 2. An export needs `--accept-loss`.

**Test.** `PoolWithDisks.OldImagesOfEveryDiskGiveOnlyAClone`.

**Cost.** To look inside a sealed heap, clone it.
