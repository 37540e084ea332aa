# Migration takes seconds for milliseconds

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A migration that names the old type with another unit of time is accepted, and reads seconds as milliseconds.

**Cause,** from reading. Where renaming is allowed, any two classes that are known by name are the same if their sizes are, standard ones too (src/runtime/types/layout_difference.cpp:72; src/runtime/catalog/catalog_migration.cpp:28). So are any two types with a Codec, whatever their sizes (by reading). Nor is a gap in the versions noticed.

**Fix.** None yet. One to try: Never let a standard type be renamed. Try `New` with no renaming before `Old` with it, unless `Old` fits with none too.

**Test.** `tests/known_bugs/migration-takes-seconds-for-milliseconds`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
