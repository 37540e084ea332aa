# shellcheck shell=bash
# Kind: a stall, and a call that worked now fails. New since 0.5.0, where it holds.
# Promise: readers share an object, and a group's body may make plain reads (docs/guides/groups.md). No fault.
# Nobody writes the key. One thread keeps a read guard on a setting, and another's group calls `settings.get(1)`: it waits
# out the timeout and throws Unavailable. So does a body whose own task reads a key that the body has read.
# Cause: a plain read in a body now takes the write lock (api/plain_reads.cpp:12, OpenGroup::try_member). That follows
# from "a group locks each object that it reads", but the upgrade notes list the change only as a fix.
# Shows every time. In the control the other reader uses another key.
# A fix to try: give a member that only plain reads have used a read pin, and upgrade it if the group writes it.
# seconds: 15
# timing
pool 2GiB
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10 | 134) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
