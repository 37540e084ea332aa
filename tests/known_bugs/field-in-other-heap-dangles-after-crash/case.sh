# shellcheck shell=bash
# Promise: no pointer that a root reaches dangles because of a crash.
# A map in one heap has a UniqueField whose object is in a second heap. The library accepts that, no
# document forbids it, and both heaps are flushed. The program erases the entry and crashes a second
# later. The entry comes back, and its flushed object is gone.
# Cause: src/containers/ownership.cpp:29 and :37 hold the free for a barrier of the object's heap,
# which starts by itself and does not save the holder's heap. ValueChange::adopt
# (value_change.cpp:249) never compares the two. It shows in every run. The control makes the object
# in the map's own heap.
# seconds: 30
# timing
pool 256MiB 3
where=own
triggered && where=other
prog write $where 2>&1
(($? == 137)) || unclear "the writer did not reach its crash"
out=$(prog read 2>&1) || unclear "$out"
[[ $out == erased || $out == "text 7" ]] && holds "after the crash: $out"
bug "the entry is back, and its object gives: $out"
