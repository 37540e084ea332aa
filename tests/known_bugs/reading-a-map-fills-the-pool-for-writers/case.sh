# shellcheck shell=bash
# Kind: broken promise. New since 0.5.0, which holds.
# Promise: allocation fails "when the pool is full" (P4), and "agents only read". No fault.
# A map takes about 60% of the pool. One thread reads it with `for_each_batch` (`write_csv` has the same code), and another
# heap, which never holds over 3 MB, has puts that throw `PoolFull`.
# Cause: once the heap has run any group, on any container, View::start_for_callbacks (src/containers/frame/job.cpp) copies
# the rows into the pool. It finds out that there is no room only by using all of it.
# The control leaves out the one earlier group.
# A fix to try: Copy only once a group really waits for this map, and stop the copy well short of a full pool or quota.
# timing
pool 128MiB 2
out=$(prog "$(triggered && echo trigger || echo control)" "${server_at[@]}" 2>errors)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out $(tail -n 1 errors)" ;; esac
