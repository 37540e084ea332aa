# A cache's put drops its own entry, and throws

**Found by** an independent, model-run test of the containers.

**How it showed.** In a full cache, a program read a value with an owning field, made it longer and put it back. The put threw `UsageError`. The entry was gone, and its object freed.

**Cause.** To make room, the store dropped the key's own entry, and that freed the object before the new value could take over its claim.

**Fix.** The store holds back frees from the moment its value is ready, so the new value takes the claim from the dropped entry.

**Test.** `OwningValuesTest.APutThatDropsItsOwnEntryKeepsWhatItStoresAgain`.

**Cost.** What dropped entries own is freed at the end of the put, and no longer one entry at a time.

**Tried and failed.** Nothing else was tried. Sparing the key's own entry would have changed the order of eviction.
