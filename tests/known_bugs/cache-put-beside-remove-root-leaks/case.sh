# shellcheck shell=bash
# Promises: `remove_root` is atomic, and frees what the root's values own. A refused temporary is freed too. No fault.
# Threads put owning values into a Cache while another removes its root. Some of their objects stay allocated.
# Cause: Catalog::free_container (src/runtime/heap/catalog_freeing.cpp) refuses calls only after it has freed what
# the values own, so a put in between is stored and then erased as plain bytes.
# The control stops the threads before the removal.
# timing
# seconds: 3
pool
out=$(prog "$(triggered && echo beside || echo after)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
