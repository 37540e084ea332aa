# A root of strings with a codec could not be migrated

**Found by** an independent, model-run test of the fixes to stored types.

**How it showed.** A map of `vector<string>` that 0.5.0 had stored under a `Codec<std::string>` accepted no `Old` type.

**Cause.** Such a codec no longer compiles, and a migration allowed another name for it only outside collections.

**Fix.** It allows that inside them too.

**Test.** `StricterLayouts.*`.

**Cost.** None.

**Tried and failed.** Nothing.
