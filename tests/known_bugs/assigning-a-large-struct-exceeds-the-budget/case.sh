# shellcheck shell=bash
# Kind: broken promise.
# Promise: objects may have about 28 MiB on a budget of 32.
# `map[key] = document`, where that is a plain struct with a string of 18 MiB, throws BudgetExceeded ("guards pin the whole
# local budget") when it replaces one of about that size. The program holds no guard. `v[i] = document` does so too.
# 0.5.0: holds. This is a regression from 03ac60f3. Shows every time. The control uses put.
# Cause: assign_element (include/farheap/detail/element_writes.hpp) takes every `=` that is not trivial for the program's
# own, and runs it inside an update, which needs room for both values.
# A fix to try: Store directly if T is an aggregate whose parts all keep nothing, as far as that can be told.
# seconds: 8
pool
out=$(prog "$(triggered && echo assign || echo put)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
