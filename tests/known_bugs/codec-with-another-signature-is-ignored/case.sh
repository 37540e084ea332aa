# shellcheck shell=bash
# Kind: wrong answer.
# Promise: "A Codec takes precedence over the other rows" (docs/reference/types.md). No fault.
# A key's Codec folds case, but its `decode` takes a `const std::string&` where the manual has a `std::string_view`. It
# compiles with no warning, and the Codec is never called: "ANN" misses "ann", and a field that a value's Codec leaves out
# is stored.
# Cause: `HasCodec` is just false for such a specialisation (include/farheap/storable.hpp:67), so the type is stored part
# by part. By reading, the same goes for a Codec with only `encode`, or whose functions are not static or are private.
# Shows every time. The control's `decode` takes a `std::string_view`.
# A fix to try: Give the primary template a marker, and refuse a specialisation that has a member called `encode` or
# `decode` but does not satisfy `HasCodec`.
# seconds: 11
# timing
pool
builds prog -DBYTES=std::string_view || unclear "a right Codec does not compile: $(grep -m 1 error prog.errors)"
if triggered; then builds prog -Wall -Wextra -Werror '-DBYTES=const std::string&' || holds "refused: $(grep -m 1 error prog.errors)"; fi
out=$(prog 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
