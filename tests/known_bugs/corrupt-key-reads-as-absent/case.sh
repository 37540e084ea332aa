# shellcheck shell=bash
# Promise: one corrupt copy is caught and mended; a miss is never wrong.
# One bit flips in a stored key on one server. get() then says "not found" for a flushed key, and a
# loop leaves it out, with no error, although the other copy is sound. The control flips a bit of
# the value.
# Cause: src/server/store/table.hpp:123 passes over an entry whose tag fits and whose key does not,
# so datagram_reads.cpp:96 answers "absent", which has no checksum. src/server/replica/walk.hpp:38
# skips the object, in scans and also in repairs, moves and digests. It shows on every run.
# seconds: 30
# timing
pool 64MiB 2
prog write || unclear "the load failed"
part=value
triggered && part=key
# Each object has one corrupt copy and one sound one. Either server may be the preferred one.
flip "${server_at[7501]}" $part-even: && flip "${server_at[7502]}" $part-odd: || unclear "nothing could be changed"
out=$(prog read) || unclear "the reader failed: $out"
loop=$(prog loop)
[[ $out == "absent=0 lost=0 wrong=0" && $loop == "loop gave 40" ]] && holds "all 40 keys read back"
bug "of 40 keys with one corrupt copy each: $out; $loop"
