# An ordered map ignores a specialised `std::less`

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** Its order and its duplicates differed from `std::map`'s.

**Cause.** It calls only `operator<`.

**Fix.** Such a key does not compile. To call `std::less` would change the order of stored roots.

**Test.** `Refused.KEY_WITH_OWN_LESS`.

**Cost.** The program must remove the specialisation to open its roots.

**Tried and failed.** Nothing.
