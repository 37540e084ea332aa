# shellcheck shell=bash
# Kind: crash or hang.
# Promise: an object may have 64 MiB, trivially copyable types come back unchanged, and a task runs
# "plain blocking code" (docs/guides/tasks.md). No fault.
# The program has no large variable of its own. `heap.root<Histogram>()` and `heap.make<Histogram>()` of an 8 MiB struct
# end with SIGSEGV on the main thread, where std::make_unique works. In a task, so does `map.update` of a 256 KiB struct,
# which works outside one. Unflushed writes go with the process. The manual admits only the program's own large frames.
# Cause: the headers put whole values on the stack, some twice (include/farheap/heap.hpp:99, 121; codec.hpp:51;
# guards.hpp:198). By reading, so do `detail::rewrite`, `Group::update`, `migrate_root` and a map's iterator.
# Shows every time. The control's structs have 4 KiB.
# A fix to try: Keep a value of over a few KiB that the caller does not get by value in ordinary allocated memory.
# seconds: 8
# timing
pool
ulimit -s 8192
seen=
for call in root make update; do
  FARHEAP_BUDGET=128MiB prog "$(triggered && echo trigger || echo control)" $call
  case $? in 0) ;; 139) seen+=" $call" ;; *) unclear "$call failed in another way" ;; esac
done
[[ -z $seen ]] && holds "all three calls worked" || bug "SIGSEGV in:$seen"
