# A published name on refused servers is not found

**Found by** an independent, model-run test.

**How it showed.** After a mistaken `pool init`, `open_published` threw `NotFound` for a version that refused servers held.

**Cause.** Only plain names were checked against refused servers.

**Fix.** A public name with no version is checked too.

**Test.** `TwoPools.NoHeapIsMadeAgainWhileAServerFromBeforeAnInitIsRefused`.

**Cost.** None.
