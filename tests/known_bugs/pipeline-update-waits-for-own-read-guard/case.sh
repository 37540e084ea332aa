# shellcheck shell=bash
# Kind: crash or hang.
# Promises: "Other calls, guards and groups mix freely with" a pipeline (docs/guides/pipelines.md:28), and under a read
# guard its holder's writes "Go to a new copy" (docs/reference/library.md, Guards). No fault, and one thread.
# A thread reads an account through find(), and updates it through its pipeline while the guard is in scope. wait()
# blocks for the whole timeout, and the update fails with an error that blames a coroutine. update() works there.
# Cause: a visit has a table of pins of its own (src/runtime/pipeline/errands.cpp:49), or a task's
# (stragglers.cpp:91), so it takes its starter's guard for another holder's, and nothing sees the cycle.
# Shows every time. The control calls update() under the same guard.
# A fix to try: Throw `UsageError` at `start` or `wait`.
# seconds: 12
pool
out=$(prog "$(triggered && echo pipeline || echo update)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
