# shellcheck shell=bash
# Kind: wrong answer (pointers dangle after a crash).
# Promise: CORE-4. To free an object and then remove its pointer "is as safe if the removal follows within 10 s, and nothing
# between the two flushes the heap or needs its room" (docs/reference/failures.md). Its list has no number of frees.
# A program runs the usual `for (auto [key, p] : map) p.free(); map.clear();` on 100,000 entries, in an almost empty pool, and
# crashes just before the clear, about a second after it began. The restart finds every pointer, and their objects are gone.
# Cause: once the list of held erasures takes a 32nd of the budget (kBudgetBytesPerHeldByte in
# src/runtime/write_back/barrier_erasures.cpp), a barrier releases them however young. Only journal/plain-pointers.md says so.
# Shows every time, at a budget of 32 MiB. The control has 10,000 entries.
# A fix to try: State the number in the manual. Or spill the list to the pool, as notes that a restart ignores.
# timing
pool
prog "$(triggered && echo 100000 || echo 10000)" 2>run.err
(($? == 137)) || unclear "the program failed: $(<run.err)"
out=$(prog 0)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the check failed: $out" ;; esac
