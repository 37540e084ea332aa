# shellcheck shell=bash
# Kind: broken promise.
# Promise: `retire` "is refused if anyone returns with the old key, or is not back within `--timeout`" (operating/rotating-keys.md).
# Two copies of a program run on one host, each as process 1 of its container. One has the new key. The other has the old one, and is
# frozen for a few seconds. The first `retire` passes, with no --force, and that program's heap can no longer save.
# Cause: a process is known by tenant, host and PROGRAM-PID (apps/farheap/rotation_commands.cpp:110-112; src/transport/fault_injector.cpp:25),
# so one's return counts for both. Shows every time. In the control the two share a PID namespace.
# A fix to try: Send a random ID for each process.
# seconds: 18
# timing
pool 128MiB 3
for name in a b; do
  cp key $name.key
  FARHEAP_KEY_FILE=$PWD/$name.key $(triggered && echo unshare --pid --fork || echo unshare --fork) hold $name 1000 >$name.out &
  outer=$!
  wait_for 20 test -e $name.ready || unclear "no heap"
done
read -r b <"/proc/$outer/task/$outer/children"
farheap tenant rotate default && farheap key reload && farheap tenant key default new.key && mv new.key a.key || unclear "the rotation failed"
farheap key status
kill -STOP "$b"
farheap tenant retire default >retire.out 2>&1 || holds "retire was refused: $(head -n 1 retire.out)"
kill -CONT "$b"
farheap key reload; sleep 8
bug "retire passed though one user of the old key had not come back. That program now says: $(tail -n 1 b.out)"
