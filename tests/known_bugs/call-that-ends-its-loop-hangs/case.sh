# shellcheck shell=bash
# Kind: crash or hang.
# Promise: the body of `loop.call` "may make any call" (docs/guides/services.md:39), and a call that breaks a rule
# throws UsageError (docs/reference/library.md, Errors). No fault.
# A service shuts down in a `loop.call`, since a flush would block its thread: the body flushes, and then ends the
# object that holds the Loop. The thread never comes back, and no timeout or message ends it. services.md:70 admits it.
# Cause: ~Loop waits for all its calls, and so for its own caller (src/runtime/pipeline/loop_driver.cpp:164).
# Shows every time. The control ends the service in the call's when_done.
# A fix to try: Put off the end.
# seconds: 26
# timing
pool
out=$(timeout -s KILL 15 prog "$(triggered && echo body || echo when-done)" 2>&1)
status=$?
((status == 137)) && bug "the shutdown had not ended after 15 s, with a timeout of 2 s"
((status == 0)) && holds "$out"
[[ $out == *[Ll]oop* ]] && holds "it was refused: $out"
unclear "the program failed with $status: $out"
