# A sort of decoded elements outgrows the cap

**Found by** an independent, model-run test of the client library.

**How it showed.** A sort of 32 MB of structs that each have a `std::set` kills a program with a budget of 64 MiB and a cap of 128.

**Cause.** A run is measured by its stored bytes, but is held decoded, which here is twelve times as much.

**Fix.** None yet, and none was tried.

**Test.** `tests/known_bugs/sort-of-decoded-elements-outgrows-cap`, which is expected to fail.
