# shellcheck shell=bash
# Promise: if another thread stays in a write, the flush at exit "waits out the timeout", and the status is 74
# (docs/guide.md, How a heap ends). A flush that waits for a guard throws Unavailable at the timeout. No node fails.
# If a third thread goes on writing to any container of the heap, neither exit() nor flush() ever ends.
# Cause: OpenHeap::wait_patiently (src/runtime/heap/open_heap.cpp) takes any save of the heap for progress, also
# while the barrier waits only for a guard (Barrier::waiting_for_guard_). Since 7f2be3d that holds for flush() again.
# It shows every time. CONTROL=1 leaves out the third thread.
# seconds: 25
pool
third=busy
triggered || third=idle
declare -A program
for call in flush exit; do
  prog $call $third &
  program[$call]=$!
done
for call in flush exit; do wait_for 30 test -e began-$call || unclear "the program did not start"; done
stuck=
for call in flush exit; do wait_for 10 ended "${program[$call]}" || stuck+=" $call()"; done
[[ -z $stuck ]] && holds "both calls ended"
bug "still waiting after five times the timeout:$stuck"
