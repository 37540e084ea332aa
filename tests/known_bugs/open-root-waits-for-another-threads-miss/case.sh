# shellcheck shell=bash
# Promise: accesses to local objects never wait on the network; cut off, local objects work.
# heap.root("hot").get(1), which needs nothing from the pool, waits for as long as another thread's
# miss on a different root does: up to the timeout, for each such thread.
# Cause: Catalog::open_root (src/runtime/heap/catalog.cpp:199) holds roots_mutex_ across its reads
# and writes of the pool, and a root that is already open needs the same lock. Shows in every run.
# seconds: 30
# timing
pool 256MiB 3
triggered && mode=miss || mode=idle
roots $mode >out 2>&1 &
program=$!
wait_for 20 test -e ready || unclear "it did not start: $(cat out)"
kill -STOP "${server_at[@]}"
touch paused
wait $program || unclear "the program failed: $(cat out)"
ms=$(<out)
((ms > 2000)) && bug "a read of a local key through an open root waited $ms ms for the paused pool"
holds "the local read took $ms ms"
