# shellcheck shell=bash
# Kind: other (a leak at each deployment).
# Promises: OWN-1, what a temporary owns is freed when it ends, and "What temporaries own is freed before the owner lets go"
# (docs/reference/handover.md, which admits this exception, though docs/known-issues.md and docs/limits.md do not). No fault.
# A service has 3 million small objects that a temporary map owns, and is deployed again. Nobody can write for about 5 s,
# and most of the objects then stay until Heap::collect, which needs the heap closed. close() says that it could not free
# "1 of the objects", whose "values could not be read".
# Cause: the old owner frees them one by one behind its sealed gate, and gives up after 5 s
# (Catalog::end_live_temporaries in src/runtime/catalog/catalog_freeing.cpp).
# Shows every time on four cores. The control has 30,000 objects.
# A fix to try: Record the temporary's type, and let the next owner free it in the background.
# timing
pool 2GiB
prog serve "$(triggered && echo 3000000 || echo 30000)" h >old.out 2>old.err &
old=$!
wait_for 120 test -s old.out || unclear "the service did not start: $(<old.err)"
left=$(prog count 0 h) || unclear "the count failed: $left"
wait $old
((left == 0)) && holds "no object is left"
bug "$left objects are left with no owner; $(cut -c1-200 old.err)"
