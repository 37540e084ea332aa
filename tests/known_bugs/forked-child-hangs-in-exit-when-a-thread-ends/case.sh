# shellcheck shell=bash
# Kind: crash or hang.
# Promise: after a fork(), "the child may exit" (docs/reference/process.md). No fault.
# A program forks while a thread whose guard outlives it is ending. The child's exit(0) waits for ever for glibc's
# __exit_funcs_lock, and the parent waits for the child.
# Cause: each such thread's end calls __cxa_atexit and __cxa_finalize (src/runtime/memory/abandoned_pins.cpp:78), and a fork
# can come while it has that lock. The control's threads end their guards.
# timing
pool
said=$(prog "$(triggered && echo hand-on || echo end-it)" 2>&1)
case $? in
  0) holds "$said" ;;
  1) bug "$said" ;;
  *) unclear "$said" ;;
esac
