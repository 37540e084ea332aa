# shellcheck shell=bash
# Kind: broken promise.
# Promises: P5, "Reading a local object ... never waits on the network" (docs/promises.md), and beside a read guard
# other threads "Read, and wait to write" (docs/reference/library.md, Guards).
# One thread runs `for (auto id : *friends.find(user)) names.get(id)`, as the manual shows, and misses while the servers
# are paused. A second wants to write that list. A third thread's read of the local list then waits out the whole outage.
# Cause: a waiting writer holds off new readers for as long as it waits (src/runtime/heap/space_pin.cpp:53-55, 279-296).
# Only docs/internals/architecture.md:84 says so.
# Shows every time. The control has no writer.
# A fix to try: Let readers pass after a few ms, or write to a new copy.
# seconds: 14
# timing
pool
prog "$(triggered && echo writer || echo none)" >job.out 2>&1 &
job=$!
wait_for 20 test -e opened || unclear "the job did not start"
kill -STOP "${server_at[@]}"
touch paused
sleep 7
kill -CONT "${server_at[@]}"
wait $job
case $? in 0) holds "$(<job.out)" ;; 10) bug "$(<job.out)" ;; *) unclear "the program failed: $(<job.out)" ;; esac
