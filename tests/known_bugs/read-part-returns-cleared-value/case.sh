# shellcheck shell=bash
# Promise: a process reads its own latest write; agents see unsaved writes.
# One server of two dies, so saving waits and the budget fills. The program clears two maps. For a
# key of the second, get() says "absent", and read_part() then returns the value from before the
# clear. call_agent with keys takes the same path.
# Cause: get() leaves its "absent" in the reserve for misses. Space::is_local
# (src/runtime/heap/space_pin.cpp:282) is false for such an entry even while a drop is unsaved, so
# src/runtime/heap/agent_calls.cpp:113 asks the pool, where the drop has not arrived. It shows in
# every run. CONTROL=1 kills no server.
# seconds: 30
# timing
export FARHEAP_BUDGET=8MiB
pool 256MiB 2
prog >out 2>err &
program=$!
wait_for 30 test -e loaded || unclear "no load: $(<err)"
# shellcheck disable=SC2154  # From pool.sh.
triggered && kill -9 "${server_at[7501]}"
touch go
wait $program || unclear "the program failed: $(tail -n 1 err)"
read -r by_get by_part <out
((by_get + by_part == 0)) && holds "no cleared key can be read"
bug "of 200 cleared keys, get() finds $by_get and read_part() finds $by_part"
