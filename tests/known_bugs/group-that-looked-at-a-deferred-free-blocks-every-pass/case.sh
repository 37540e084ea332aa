# shellcheck shell=bash
# Kind: other (a call waits for another thread's guard on an unrelated object, and throws with no fault).
# Promise: a container's size() waits for no guard in another container (as in size-waits-for-guard-on-other-map).
# A program frees 100,000 objects, so the frees are deferred. A slow group asks whether one of them exists, and a flush comes. The
# size() of an unrelated large map then waits for that group, and throws Unavailable. It is new with the deferred frees.
# Cause, from reading: Barrier::release_deferred calls CoreSpace::try_hold_again, whose `overwrite` waits for the group's lock on
# the barrier's own task, and not in wait_for_guard. So no other round may pass. The control frees 1,000, which are not deferred.
# A fix to try: have try_hold_again only try for the lock, and wait for those that are busy in wait_for_guard.
# timing
# seconds: 20
pool
prog 1 >/dev/null || unclear "the first run failed"  # A map that is new is counted with no pass.
out=$(prog "$(triggered && echo 100000 || echo 1000)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "$out" ;; esac
