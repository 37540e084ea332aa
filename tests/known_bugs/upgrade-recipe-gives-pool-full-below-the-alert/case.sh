# shellcheck shell=bash
# Kind: broken promise.
# Promise: "a pool upgrades node by node, while programs run" (operating/upgrading.md).
# Four servers with no disks are 71% full, well under the alert. The recipe's first drain is accepted with no warning, and every tenant's
# allocations throw PoolFull until that server has restarted.
# Cause: a drain is checked against the others' whole capacity (src/coordinator/departure.cpp:143-146), but lowers the limit to far less
# (space.cpp:268,286). Shows every time. The control is 47% full. A refusal or a warning counts as a fix.
# A fix to try: Refuse that drain unless it is forced.
# seconds: 9
# timing
pool 64MiB 4
fill h "$(triggered && echo 60 || echo 40)" || unclear "the load failed"
sleep 1
space() { farheap status | grep -o '[0-9.]* MiB of.*%)'; }
before=$(space)
farheap server drain 127.0.0.1:7501 >drain.out 2>&1 || holds "the drain was refused: $(tail -n 1 drain.out)"
grep -qv 'shards left\|holds nothing' drain.out && holds "the drain warned: $(head -n 1 drain.out)"
out=$(fill h 2) && holds "the heap still grows"
bug "a drain, with no warning, took the pool from $before to $(space), and allocation throws ${out%%:*}"
