# Reads beside a migration find keys absent

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** Reads through an old handle beside `migrate_root` find keys absent, where they should throw.

**Cause,** from reading. A small, wholly local container is erased entry by entry, and closed only afterwards (src/runtime/heap/space_clear.cpp:75, src/runtime/catalog/catalog_freeing.cpp:38, 68). A large one is closed first.

**Fix.** None yet. One to try: Make the program's calls throw before the first entry goes, and check again after each read. Roots with owning fields are emptied even earlier, by `free_owned_or_leak`.

**Test.** `tests/known_bugs/reads-beside-a-migration-find-keys-absent`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
