# shellcheck shell=bash
# Promise: Unavailable means that the pool did not answer for the timeout, and says what happened.
# A program is stopped (Ctrl-Z, a debugger, a frozen container) for longer than
# HeapOptions::timeout, here 3 s. A miss of one of its four threads throws Unavailable as soon as it
# wakes, and blames a healthy pool. So it does after a stop of 62 s with the default timeout. The
# transport counts its stalls in checks for this reason (src/transport/stream.cpp:24).
# Cause: src/runtime/heap/fetcher.cpp:62 and open_heap.cpp:280 compare with the clock, with no
# second look. It shows at some stops, and the case makes up to five. The control stops the program
# for 1 s each time.
# seconds: 30
# timing
pool 256MiB 3
prog >result & program=$!
wait_for 30 grep -q ready result || unclear "the program did not start"
for _ in 1 2 3 4 5; do
  kill -STOP $program 2>/dev/null || break
  if triggered; then sleep 4; else sleep 1; fi
  kill -CONT $program; sleep 0.5
done
touch end; wait $program
got=$(tail -n 1 result)
[[ $got == "no error" ]] && holds "the program went on after each stop"
[[ $got == Unavailable* ]] && healthy >/dev/null && bug "with a healthy pool: $got"
unclear "$got"
