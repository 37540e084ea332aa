# Ordered map misses keys after operator is removed

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** After a key's own `operator<` is removed, an `OrderedMap` opens and misses stored keys.

**Cause.** The new build alone decided whether to check the keys.

**Fix.** If a key has an enumeration or a set, a build with no code of its own in it reads the root's stamp. If there is one, it checks the keys and erases the stamp. A string's own traits, and a `<` for one pair or vector, now count as the program's code.

**Test.** `StricterLayouts.KeysAreCheckedOnceTheirOperatorIsRemoved` and `KeysAreCheckedOnceTheirSetLosesItsComparison`.

**Cost.** One more read when such a root is opened.

**Tried and failed.** Nothing.
