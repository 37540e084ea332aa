# shellcheck shell=bash
# Kind: broken promise.
# Promise: docs/reference/types.md, of the old and the new container: "The pool needs room for both."
# 2,700 values own 100 small objects each, and the pool's usable room is about half taken. Both containers fit, but
# migrate_root then throws PoolFull, so a program that migrates at its start cannot start. Nothing leaks.
# 0.5.0: holds. This is a regression from 977bed98. Shows every time. The control has 1,000 values.
# Cause: CarriedClaims::mark_all (src/containers/carried_claims.cpp) stores a mark of 72 B for each carried object.
# A fix to try: Keep the marks in pages of object numbers, or turn each list entry into its mark. Otherwise record the cost.
# seconds: 12
pool 64MiB
out=$(prog "$(triggered && echo 2700 || echo 1000)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
