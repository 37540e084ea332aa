# shellcheck shell=bash
# Kind: wrong answer (a pointer dangles after a crash).
# Promises: CORE-4 and OWN-4: no flush that the library starts by itself saves a free before the erasure
# that may follow it within 10 s.
# A program frees ONE object, pops 30,000 jobs that have an owning field, erases the object's pointer, and crashes, all within
# 10 s. It never flushes, and writes a few MiB. The restart finds the pointer, and its object is gone.
# Cause: the barrier that moves start now sets young frees aside, but the erasures of the marks, and the popped objects' frees,
# join the same held list. Barrier::tick starts a whole flush when that takes a 32nd of the budget.
# The jobs here are moved to another queue, so nothing else is freed. The control's jobs have plain pointers.
# A fix to try: Keep the marks' erasures apart from plain frees, and release them once the writes are saved.
# timing
pool
prog "$(triggered && echo owning || echo plain)" 2>run.err
(($? == 137)) || unclear "the program failed: $(<run.err)"
out=$(prog check)
case $? in 0) holds "$out $(<run.err)" ;; 10) bug "$out $(<run.err)" ;; *) unclear "the check failed: $out" ;; esac
