# GCC 12 warns of a map's short string

**Found by** CI, in a build with `-O3 -Werror`.

**How it showed.** `map[1] == "one!"` gave `maybe-uninitialized`, as it would in a user's program.

**Cause.** The warning is false. GCC inlined the insertion of an absent key, which sets only the used bytes of a short string, and then lost track of the length that bounds the comparison.

**Fix.** That insertion is no longer inlined, and the build no longer makes an exception for the warning.

**Test.** `tests/containers/standard_calls_test.cpp`, as CI builds it.

**Cost.** One call when `[]` inserts a key.

**Tried and failed.** Nothing else was tried.
