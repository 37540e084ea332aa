# shellcheck shell=bash
# Promise: a group over 4 MiB throws InvalidArgument; frees work in a full pool; the pool stays
# under its limit.
# In a full pool, one group erases every entry of a map. It is accepted, but its journal holds all
# the keys, and does not fit the repair headroom. No flush succeeds from then on, and the servers
# stay over their capacity after the process has gone.
# Cause: OpenGroup::erase (src/runtime/groups/open_group.cpp:165) adds nothing to changed_bytes_,
# which only set_value checks. Shows every time. The control erases 1,000 entries to a group.
# seconds: 30
# timing
export FARHEAP_BUDGET=512MiB
pool 32MiB 2
prog other >/dev/null && prog fill >/dev/null || unclear "no load"
step=1000
triggered && step=1000000
out=$(prog erase $step 2>&1) && holds "$out"
space=$(farheap status | grep '^Space' | tr -s ' ')
other=$(prog other 2>&1 | tail -n 1)
again=$(prog erase 1000 2>&1 | tail -n 1)
bug "the group was accepted, but: ${out##*$'\n'} | $space | another heap's overwrite: $other | small groups, after a restart: $again"
