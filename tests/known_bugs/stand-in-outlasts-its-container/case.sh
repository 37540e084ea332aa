# shellcheck shell=bash
# Promise: code that compiles gives what the standard container would, or throws. No fault.
# A lambda returns an element of its own temporary container. The stand-in then reads freed memory.
# Cause: a stand-in has a plain pointer to its container's state, which ends with the container.
# Shows every time, since malloc overwrites what is freed. The control returns a copy.
# seconds: 2
pool 256MiB 3
GLIBC_TUNABLES=glibc.malloc.tcache_count=0:glibc.malloc.perturb=1 prog "$(triggered && echo stand-in || echo copy)"
case $? in 0) holds "it is right, or throws" ;; 1 | 13[59]) bug "it crashed, or gave a wrong answer" ;; *) unclear "the program failed" ;; esac
