# shellcheck shell=bash
# Kind: broken promise (a root's flushed pointer throws NotFound after a crash).
# Promise: "No pointer that a root reaches dangles because of a crash" (docs/promises.md). ptr.hpp:46 says
# "Remove stored pointers to it first ... and no crash can leave them dangling". Neither has a condition about heaps.
# A map in one heap holds plain Ptrs to objects of a second, and both are flushed. The program takes each entry out and
# then frees its object, which is the right order. It is killed a second later. The restart has all 100 entries and none
# of the objects. No fault in the pool. journal/bugs/field-in-other-heap-dangles-after-crash.md fixed only owning fields.
# Cause: Ptr::free holds the erasure for a barrier of the object's heap alone (Barrier::hold_erasure, barrier.cpp), and
# Barrier::tick starts that by itself after 200 ms. The other heap's erasures stay local. By reading, `make` has the same
# gap: a flush of the map's heap does not wait for the object's first copy.
# Shows every time. The control keeps the map and the objects in one heap.
# A fix to try: Release held frees only after a barrier of each of the process's heaps that has unsaved writes. Have a
# heap's ordinary copies wait for the other heaps' earlier first copies. Or refuse a plain Ptr of another heap at the store.
# seconds: 7
# timing
pool
objects=$(triggered && echo texts || echo index)
prog free index "$objects"
(($? == 137)) || unclear "the program did not reach its crash"
out=$(prog check index "$objects")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the check failed: $out" ;; esac
