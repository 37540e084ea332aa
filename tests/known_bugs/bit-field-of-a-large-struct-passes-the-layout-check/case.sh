# shellcheck shell=bash
# Kind: wrong answer.
# Promise: `root()` compares "each bit-field's width and place" (docs/reference/types.md), and does not compile for a
# type whose changes it could not notice. No fault.
# A struct of over 32 KiB has one bit-field. The next build narrows it from 12 bits to 8. `root()` succeeds, and 1000 reads
# as 232.
# Cause: bit-fields are located only up to `kMaxCastBytes` (include/farheap/detail/bit_fields.hpp, `locate_bit_fields`),
# but `has_nameless_fields` in detail/vouching.hpp does not ask for vouching beyond that.
# Shows every time. The control's struct has 4 KiB, and is refused.
# A fix to try: Drop the limit, with the specimen off the stack, or require vouching for such a struct.
# seconds: 20
# timing
pool
builds prog -DBYTES=4096 -DWIDTH=12 || unclear "a small struct does not compile"
bytes=$(triggered && echo 65536 || echo 4096)
builds prog -DBYTES="$bytes" -DWIDTH=12 || holds "refused: $(grep -m 1 error prog.errors)"
prog || unclear "the first build failed"
builds prog -DBYTES="$bytes" -DWIDTH=8 || unclear "the second build does not compile"
out=$(prog 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
