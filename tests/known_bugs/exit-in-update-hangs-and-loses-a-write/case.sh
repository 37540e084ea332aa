# shellcheck shell=bash
# Promise: exit(0) flushes; an error says what happened.
# A program puts 1,000 keys, and then calls exit(0) from an update callback that has changed
# nothing. With a healthy pool, it hangs for the whole timeout (30 s by default), says that "the
# pool did not save them in time", exits 74, and has lost the earlier, finished put of that key. A
# write guard has the same effect.
# Cause: the flush at exit (src/runtime/api/process_heaps.cpp:68,112) waits for the entry that its
# own thread has locked and will never release. It shows in every run. The control exits after the
# update has returned.
# seconds: 30
# timing
pool 256MiB 3
start=$SECONDS
if triggered; then prog inside; else prog after; fi 2>message
status=$? seconds=$((SECONDS - start))
keys=$(prog count) || unclear "the reader failed"
saw="status $status after $seconds s, with $keys of 1000 keys; $(cut -c1-120 message)"
((status == 0 && keys == 1000)) && holds "$saw"
# A prompt report of the real cause keeps the promise too.
((status == 74 && seconds < 5)) && ! grep -q 'the pool' message && holds "$saw"
bug "$saw"
