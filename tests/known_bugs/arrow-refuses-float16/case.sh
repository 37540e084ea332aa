# shellcheck shell=bash
# Promise: arrow.hpp: import takes "integers and floating point of any width".
# A float16 column (format "e") is refused.
# Cause: src/containers/frame/arrow/import.cpp:98-126 has no case for it. It shows in every run. The
# control imports float32.
# seconds: 30
format=f
triggered && format=e
out=$(prog $format)
[[ $out == 1.5 ]] && holds "imported 1.5" || bug "expected 1.5, got: $out"
