# Paused program wakes to unavailable

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed.** A program is stopped (Ctrl-Z, a debugger, a frozen container) for longer than HeapOptions::timeout,
here 3 s. A miss of one of its four threads throws Unavailable as soon as it wakes, and blames a healthy pool. So it
does after a stop of 62 s with the default timeout. The transport counts its stalls in checks for this reason
(src/transport/stream.cpp:24).

**Cause**, with lines as in 0.3.0: src/runtime/heap/fetcher.cpp:62 and open_heap.cpp:280 compare with the clock, with no
second look.

**Fix.** A caller waits in slices of a sixteenth of its timeout, and a slice that ends far too late counts only as
planned (`Patience`). The session leaves the time that it overslept out of its requests' deadlines.

**Test.** `AStoppedProgram.DoesNotBlameThePoolForItsOwnStop`, for a flush, a miss and a count.

**Cost.** A process that is starved of CPU for over 100 ms at a time gives up later than its timeout.

**Tried and failed.** Nothing.
