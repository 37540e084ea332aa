# shellcheck shell=bash
# Promise: containers.md: if a copy of an owning field is assigned through a write guard, "its object
# gains an owner ... If the object is known to have been freed, the field becomes null", and "No
# object is freed while a saved value ... still owns it".
# One thread, no fault: it copies an entry, erases it, and assigns the copy through another entry's
# guard. Some of the saved fields are then neither live nor null: they throw NotFound for good.
# Cause: the free of a remote object with fields runs in the background. end_claim asks for extra
# owners (src/containers/ownership.cpp:84) before free_object waits for the fetch, and not after.
# keep_for_copy (src/containers/value_change.cpp:191) meanwhile finds the object, and adds one too late.
# It shows in every run, for some of the 200 fields. The control leaves the object resident.
# seconds: 20
# timing
pool 256MiB 3
prog move "$(triggered && echo remote || echo local)" || unclear "the program failed"
read -r dangling live null < <(prog look) || unclear "the heap did not open"
((dangling == 0)) && holds "no field dangles: $live are live, and $null are null"
bug "$dangling of 200 saved fields own a freed object; $live are live, and $null are null"
