# shellcheck shell=bash
# Kind: lost data.
# Promise: P2, "A process reads its own latest write" (docs/promises.md). No fault, and default settings.
# One thread starts several updates of one key in turn, through a pipeline and its loop. An earlier one can take effect
# last, and so undo a later one. docs/guides/pipelines.md only warns of it.
# Cause: a visit whose object is remote is put off, or becomes a task (src/runtime/pipeline/errands.cpp, stragglers.cpp),
# and a later visit or put that finds the object local overtakes it.
# Shows in nearly every run. The control awaits each call before it makes the next.
# A fix to try: Keep a line for each key that has a visit put off, as LoopDriver does for its writes.
# seconds: 6
# timing
pool
prog fill || unclear "the fill failed"
out=$(prog "$(triggered && echo together || echo in-turn)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
