# shellcheck shell=bash
# Promise: groups never deadlock with each other, except through a guard held around one.
# Two threads run `group.write(a).cents -= b->fee;` with a and b swapped, and hang for ever, past
# the timeout. No guard is held around either group, and docs/groups.md allows plain reads in a
# body.
# Cause: the read pin of `b->` lasts to the end of the statement. The group lets go only of its own
# pins, and then waits with no deadline (src/runtime/groups/open_group.cpp:278-282), where
# wait_for_holder would give way. It shows within a second, every time. The control reads the fee in
# a statement of its own.
# seconds: 30
# timing
pool 256MiB 3
out=$(prog "$(triggered && echo 1 || echo 0)" 2>&1)
case $? in 0) holds "$out" ;; 3) bug "$out" ;; *) unclear "$out" ;; esac
