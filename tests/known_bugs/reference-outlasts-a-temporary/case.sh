# shellcheck shell=bash
# Kind: a limit that no fix can remove (docs/limits.md). No fault.
# A view that is kept from an unnamed copy reads freed memory.
# Cause: it makes the same calls as a use within the expression, which is safe.
# Shows every time, since malloc overwrites what is freed. The control takes values.
# seconds: 2
pool 256MiB 3
GLIBC_TUNABLES=glibc.malloc.tcache_count=0:glibc.malloc.perturb=1 prog "$(triggered && echo reference || echo value)"
case $? in 0) holds "each is right" ;; 1) bug "some gave wrong answers" ;; *) unclear "the program failed" ;; esac
