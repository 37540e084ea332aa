# shellcheck shell=bash
# Promise: containers.md: "No object is freed while a saved value ... still owns it", also if it
# "escapes from an update that throws".
# One thread, no fault. An update turns a unique field into a SharedPtr, stores it in five entries and
# throws. Its retry stores it in five more. Once seven of the ten are erased, the other three dangle.
# Cause: the retry converts the restored field again, and start_count
# (src/containers/shared_counts.cpp:125) overwrites the object's count with 1, though it has owners.
# It shows unless a barrier falls between the two attempts. The control does not throw.
# seconds: 20
# timing
pool 256MiB 3
prog send "$(triggered && echo retry || echo once)" || unclear "the program failed"
read -r dangling left < <(prog look) || unclear "the heap did not open"
((dangling == 0)) && holds "all $left saved fields have their object"
bug "$dangling of $left saved fields own a freed object"
