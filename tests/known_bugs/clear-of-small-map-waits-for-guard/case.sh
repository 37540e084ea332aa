# shellcheck shell=bash
# Promise: clear() waits for no other thread's guard; guide.md, HashMap.
# clear() of a resident map of under 4,096 entries waits, with no timeout, until another thread's
# read guard ends. With 10,000 entries it returns at once. So a holder that waits for the clearing
# thread deadlocks, but only while the map is small.
# Cause: src/runtime/heap/space_clear.cpp:36 chooses erase_each, which write-locks every key. Shows
# in every run.
# seconds: 30
# timing
pool 256MiB 3
triggered && entries=100 || entries=10000
ms=$(timeout 20 clearer $entries 2>&1) || unclear "the program failed: $ms"
((ms > 2000)) && bug "clear() of $entries entries waited $ms ms, until another thread's read guard ended"
holds "clear() of $entries entries took $ms ms"
