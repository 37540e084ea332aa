# shellcheck shell=bash
# Promise: PROC-3 (exit(0) flushes), CORE-28 (an error says what happened), and docs/tasks.md ("`exit` abandons the
# thread's tasks, and may be called from one").
# A program puts 1,000 keys, spawns a task that pops a Queue whose front is not local, and calls exit(0). With a healthy
# pool and no guard, it hangs for the whole timeout, says that "the pool did not save them in time", exits 74, and has
# lost every unflushed write of the heap. A task in Vector's push_back or pop_back, or in Cache::put, does the same.
# Cause: a pop keeps the sequence's lock across its miss (src/containers/sequence_ends.cpp). Task::abandon
# (src/runtime/tasks/scheduler.cpp:110) releases only pins and an update's stage. So the last barrier waits for that lock
# in flush_attachments (src/runtime/write_back/barrier.cpp, save_heap), before it has saved any object.
# It shows in every run. The control waits for the task before it exits.
# seconds: 40
# timing
pool 256MiB 3
prog fill || unclear "the queue was not filled"
start=$SECONDS
if triggered; then prog exit; else prog wait; fi 2>message
status=$? seconds=$((SECONDS - start))
((status != 2)) || unclear "the pop did not miss"
keys=$(prog count) || unclear "the reader failed"
saw="status $status after $seconds s, with $keys of 1000 keys; $(cut -c1-120 message)"
((status == 0 && keys == 1000)) && holds "$saw"
bug "$saw"
