# shellcheck shell=bash
# Promise: what evict() has returned for is saved, and a restart sees nothing older.
# A program clears a map, sees that a key is gone, evicts that key, and crashes. The next owner
# reads the old value. There is no fault but the crash.
# Cause: Space::evict (src/runtime/heap/space.cpp:135) waits for an unsaved drop only if the key has
# no entry. The lookup leaves a clean "absent" entry, which line 142 takes for saved. It shows in
# most of the ten rounds. CONTROL=1 leaves out the lookup.
# seconds: 30
# timing
pool 256MiB 3
mode=blind
triggered && mode=look
back=0
for _ in {1..10}; do
  prog $mode
  (($? == 137)) || unclear "the program did not reach its crash"
  prog read || ((++back))
done 2>/dev/null
((back == 0)) && holds "the key stays cleared in all 10 rounds"
bug "a cleared and evicted key is back in $back rounds of 10"
