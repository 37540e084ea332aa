# shellcheck shell=bash
# Promise: threads share a Queue with no lock of their own, as fast as with one.
# A consumer polls an empty Queue. A producer on the same core pushes every 200 us, and the median push takes milliseconds.
# Cause: an empty pop holds the ends' lock (src/containers/sequence_ends.cpp), which is not fair. The waiter yields, and
# the poller takes the lock again for a whole time slice. The control's consumer looks at empty() before it pops.
# timing: it depends on the kernel's scheduler.
# seconds: 8
pool 64MiB 3
if triggered; then how=pop; else how=look; fi
read -r median p99 < <(prog $how)
read -r standard _ < <(prog standard)
[[ -n ${p99:-} && -n ${standard:-} ]] || unclear "the program failed"
((standard > 50)) && unclear "the machine is too busy: a push to a std::deque takes $standard us"
((median > 200)) && bug "the median push takes $median us (p99 $p99), against $standard us under a std::mutex"
holds "the median push takes $median us (p99 $p99)"
