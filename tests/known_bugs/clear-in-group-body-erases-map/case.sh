# shellcheck shell=bash
# Promise: a plain write in a body throws UsageError; if the body throws, nothing changes.
# HashMap::clear() in a body is refused only if the map is small and wholly resident. One of 4,096
# entries or more, or any map after a restart, is emptied at once and for good, though the body then
# throws.
# Cause: Space::clear and Space::drop (src/runtime/heap/space_clear.cpp:31, 92) lack
# check_outside_group, which only erase_each reaches. It shows every time. The control has 1,000
# entries, and is refused.
# seconds: 30
pool 256MiB 3
out=$(prog "$(triggered && echo 1 || echo 0)" 2>&1)
case $? in 0) holds "$out" ;; 3) bug "$out" ;; *) unclear "$out" ;; esac
