# shellcheck shell=bash
# Promise: clear() empties the map; misuse is refused with an error that says what to do.
# clear() is called while the caller holds a read guard on one entry. It erases part of the map, and
# then throws UsageError about an object that "cannot change size", advising update(). The map stays
# partly cleared, and a flush saves that. No document forbids the call, or says that a HashMap's
# clear() may be left part done.
# Cause: can_drop() is false under the caller's guard, so erase_each goes key by key until it meets
# that entry (src/runtime/heap/space_clear.cpp:36,56,69-74). It shows in every run. The control
# releases the guard first.
# seconds: 30
pool 256MiB 3
if triggered; then out=$(prog hold); else out=$(prog release); fi || unclear "it failed: $out"
[[ $out == "cleared; 0 of"* || $out == "UsageError; 10000 of"* ]] && holds "$out" || bug "$out"
