# shellcheck shell=bash
# Kind: crash or hang.
# install.md: "farheap needs at least Linux 5.14". library.md: the budget holds "under `mlockall` too".
# On Linux 5.14 to 5.17, such as Ubuntu 22.04's 5.15, a program that has called mlockall aborts when the library first gives memory back.
# Cause: Mapping::release (src/base/mapping.cpp:103) checks that MADV_DONTNEED_LOCKED succeeds, and that came with Linux 5.18.
# No such kernel is run here: old-kernel.cpp is a seccomp filter that answers that one advice with EINVAL, as they do.
# Shows every time. It needs the right to lock memory. The control runs with no filter.
# A fix to try: `munlock` the range first.
# seconds: 6
pool 256MiB 3
if triggered; then out=$(old-kernel prog 2>&1); else out=$(prog 2>&1); fi
case $? in 0 | 12) holds "$out" ;; 134) bug "the program aborted: $out" ;; *) unclear "the program failed: $out" ;; esac
