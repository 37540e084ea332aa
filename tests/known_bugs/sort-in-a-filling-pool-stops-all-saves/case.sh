# shellcheck shell=bash
# Promise: in a full pool, allocation throws PoolFull, and saving and reading go on. No node fails.
# In a pool of two, one program sorts 20 MB of strings while another fills the pool, and tries again after PoolFull.
# The sort erases its elements to make room, the other program buys that room, and the sort then writes them unpaid.
# Both servers pass their capacity. Neither heap saves, the sort stalls or throws Unavailable, and the vector cannot be read.
# Cause: UndoCopy::write_all_to_full_pool (src/containers/undo_copy.cpp) gives the elements' room back to the pool
# before it writes them again. Only the repair headroom covers that, and a large vector exceeds it.
# CONTROL=1 stops the other program at its first PoolFull.
# seconds: 40
# timing
pool 64MiB "${SERVERS:-2}"
export FARHEAP_BUDGET=16MiB
timeout 50 prog sort >sort.out &
sorter=$!
wait_for 30 test -e merging || unclear "the sort did not start"
prog "$(triggered && echo fill || echo fill-once)" >fill.out &
filler=$!
wait "$sorter"
sorted=$?
touch stop
wait "$filler"
((sorted == 0)) && holds "the sort finished"
((sorted == 124)) && echo "the sort had not ended after 50 s" >sort.out
((sorted == 10 || sorted == 124)) || unclear "the program failed: $(cat sort.out)"
timeout 15 prog read && unclear "the vector can be read, though $(cat sort.out)"
bug "$(farheap status | grep -o '[0-9.]* MiB of .*%)'); the vector cannot be read; $(cat sort.out)"
