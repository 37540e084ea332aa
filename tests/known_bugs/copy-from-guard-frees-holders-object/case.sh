# shellcheck shell=bash
# Promise: a copy of a field frees nothing; storing it elsewhere throws UsageError.
# Under a write guard on a page, a thread stores a copy of the page in a second map, and leaves the
# page's SharedField alone. Another thread erases that copy before the guard ends. Nothing throws,
# the flushed style is freed, and the page's own field becomes null. There is no fault.
# Cause: OpenValue::adopt (src/containers/value_change.cpp:75) gives the copy the claim of the open
# guard, which gets one back only as it ends. By then the object is gone, and line 269 clears the
# field. It shows in every run. The control erases the copy after the guard has ended.
# seconds: 30
# timing
pool 256MiB 3
out=$(prog "$(triggered && echo overlap || echo after)" 2>&1) || unclear "$out"
[[ $out == style ]] && holds "the page still has its style"
bug "the page's style, which nothing assigned, is $out"
