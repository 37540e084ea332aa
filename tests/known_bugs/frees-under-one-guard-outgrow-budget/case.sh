# shellcheck shell=bash
# Promise: the library keeps within its budget, here of 32 MiB.
# A thread holds one write guard while it erases a million entries that own objects. The process grows by about 30 MiB.
# Cause: the frees wait for the guard's end in OpenClaims::releases_ (src/containers/open_claims.hpp), which the budget
# does not count. It shows every time. CONTROL=1 releases the guard first.
# seconds: 25
# limit: 240
pool 1GiB 2
grown=$(prog "$(triggered && echo guarded || echo plain)") || unclear "the program failed"
((grown < 16)) && holds "the process grew by $grown MiB"
bug "the process grew by $grown MiB, with a budget that was already full"
