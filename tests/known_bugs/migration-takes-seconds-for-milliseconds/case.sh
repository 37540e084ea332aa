# shellcheck shell=bash
# Kind: wrong answer.
# Promise: "`Old` has the stored layout, or it throws TypeMismatch, but its structs may have new names"
# (include/farheap/migrate.hpp). No fault.
# A heap has skipped a release, whose step turned `std::chrono::seconds` into `milliseconds`. The next release has only
# step 2. It takes 30 s for 30 ms, and frees the old root, where `root()` would have refused that type. Also, a root that
# another tool has made with exactly the new type is converted again, so 30,000 ms become 30,000,000. The code has a
# branch for such a root, but tries the old type first.
# Cause: where renaming is allowed, any two classes that are known by name are the same if their sizes are, standard ones
# too (src/runtime/types/layout_difference.cpp:72; src/runtime/catalog/catalog_migration.cpp:28). So are any two types with
# a Codec, whatever their sizes (by reading). Nor is a gap in the versions noticed.
# Shows every time. In the control the oldest type has an int, so the first is refused and the second left alone.
# A fix to try: Never let a standard type be renamed. Try `New` with no renaming before `Old` with it, unless `Old` fits
# with none too.
# seconds: 7
# timing
pool
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
