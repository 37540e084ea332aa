# shellcheck shell=bash
# Kind: wrong answer.
# Promise: "If a new program would miss a stored key, root() throws TypeMismatch" (docs/reference/types.md).
# No fault.
# An OrderedMap's key is an enumeration with an `operator<` of the program's. The next build deletes that operator.
# `root()` succeeds, and no stored key is found.
# Cause: the new build alone decides whether to check, and it has no code of its own in the order
# (include/farheap/ordered_map.hpp:162, `program_decides_order` in detail/key_checks.hpp). By reading, the same goes for a
# HashMap's key with a `std::set<int, std::greater<>>` that becomes a `std::set<int>`, and a string's own character
# traits are never checked.
# Shows every time. The control's second build has an operator with the built-in order, and is refused.
# A fix to try: Always read the root's key stamp, and check if there is one. Count character traits as the program's code.
# seconds: 15
# timing
pool
builds prog -DBUILD=1 && prog || unclear "the first build failed"
builds prog -DBUILD="$(triggered && echo 2 || echo 3)" || unclear "the second build does not compile"
out=$(prog 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
