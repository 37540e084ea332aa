# shellcheck shell=bash
# Kind: wrong answer (a false Error from close, and a leak, with no fault). New since 0.7.0.
# Promises: OWN-1, and OWN-18: close() throws only beside a live owning pointer or field.
# A program walks a HashMap with a named iterator, and erases each entry. The iterator has reached the end, and the program has no
# copy of any value. close() throws Error ("1 of its owning pointers or unstored fields were still alive"), and that object stays.
# Cause: EntryIterator (include/farheap/detail/map_parts.hpp) keeps its copy of the last entry after the end. That copy inherits
# the claim, which a close used to end, and now counts and leaves (LocalClaimShard::add_inherited).
# The control ends the iterator before the close.
# A fix to try: Drop the entry when the iterator steps to the end.
# timing
pool
out=$(prog "$(triggered && echo kept || echo ended)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
