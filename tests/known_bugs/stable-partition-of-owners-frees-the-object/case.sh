# shellcheck shell=bash
# Promise: a call that is refused with UsageError frees nothing. This is misuse: the docs ask for rearrange().
# std::stable_partition copies elements to a buffer, assigns one whose field is empty over an owner, and throws only
# when it stores the owner again. The flushed object is freed, and its element is gone. std::stable_sort can do the same.
# Cause: that assignment is `*it = Job{}` to the library, which is documented to free what the element owned.
# It shows every time. CONTROL=1 partitions inside rearrange().
# seconds: 1
pool
out=$(prog "$(triggered && echo plain || echo rearrange)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
